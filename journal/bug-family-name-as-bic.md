# A family name in a plain list matched as a bank

**Found by** the test of `MARTINEZ, Ivo`, which failed after [the fix for `SABRRUMM, Moscow`](bug-listed-party-spellings.md).

**How it showed.** `Martinez Ana` failed `sanctions`, as the branch `ANA` of the BIC `MARTINEZ`.

**Cause.** The two lines have one syntax, and so have `Martinez Ana` and `Sabrrumm Kst`, which must match in any case and spacing. Only a vocabulary can tell them apart.

**Fix.** A word from a table of 1,791 family names is not listed as a BIC, unless its line names a bank or has the label `BIC`. The table comes from Faker, and starts no BIC of `schwifty`.

| rejected option | reason |
| --- | --- |
| refuse the line | 993 names of the SDN list refused their files in release 0.2.0. |
| match only a payment's text without spaces | `SABR RU MM KST` would pass. |
| a table of given names | The branches of `BAERCHZZ, Julius Baer` would pass. |

**Test.** `family_name_with_the_syntax_of_a_bic_matches_no_longer_name` failed without the fix.

**Open.** Any other family name still counts as a BIC too, with a warning, since an exemption clears a false match and nothing shows a false pass. Of the persons whose family name has that syntax, the table covers 2,559 of 5,196 in the exclusion list of the US Department of Health and Human Services, and only 24 of 378 in the SDN list. Official lists are not affected. See `known_issue_rare_family_name_with_the_syntax_of_a_bic_matches_no_longer_name`.
