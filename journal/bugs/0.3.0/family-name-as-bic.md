# A family name in a plain list matched as a bank

**Found by** the test of `MARTINEZ, Ivo`, which failed after [the fix for `SABRRUMM, Moscow`](listed-party-spellings.md).

**How it showed.** `Martinez Ana` failed `sanctions`, as the branch `ANA` of the BIC `MARTINEZ`.

**Cause.** The two lines have one syntax, and so have `Martinez Ana` and `Sabrrumm Kst`, which must match in any case and spacing. Only a vocabulary can tell them apart.

**Fix.** A word from a table of 1,791 family names is not listed as a BIC, unless its line names a bank or has the label `BIC`. The table comes from Faker, and starts no BIC of `schwifty`.

| rejected option | reason |
| --- | --- |
| refuse the line | 993 names of the SDN list refused their files in release 0.2.0. |
| match only a payment's text without spaces | `SABR RU MM KST` would pass. |
| a table of given names | The branches of `BAERCHZZ, Julius Baer` would pass. |

**Test.** `family_name_with_the_syntax_of_a_bic_matches_no_longer_name` failed without the fix.

## Rare family names

The table covers only 24 of the 378 such persons of the SDN list, so `EXAMPLOV, Ivan` still matched `Examplov Ana`. A word is now also a family name beside exactly one
[known given name](one-word-list-entries.md#places-and-given-names), unless it resembles a BIC: no vowel in its bank or location code, a doubled location letter, or the initial of that name.
`Julius Baer` and `Raymond James` are two words, so they keep their branches. Of 6,471 pairs of a BIC of `schwifty` and any one word of its bank's name, 7 lose their branches of 3 letters and
their IBANs, such as `BAERLULU, Julius`; the BIC itself stays listed. `rare_family_name_with_the_syntax_of_a_bic_matches_no_longer_name` was an expected failure.

The family name is listed without variants, which restores the case `GONZALEZXXX` that an earlier fix had removed from its test.

Beside an unknown given name, the word has both readings and a warning, as documented: an exemption clears a false match, and nothing shows a false pass.
