# Identifiers and names within a value

**Problem.** `XEVLFRPP-KST`, `DE89…3000EUR`, `ETH 0x…` and `Havin Bank Limited, London` passed although they were listed. Each earlier fix
had added one spelling. An IBAN, an LEI and most wallets can be found at any offset by their check digits. A BIC has none, and about a third
of all windows of 8 letters have its syntax. Real pacs.008 transactions already take up to 11 of a member's 12 keys.

| option | result |
| --- | --- |
| refuse a value that may contain a BIC | refuses `International` and most company names |
| a key for every window | 14 more keys for one payment with two ordinary company names |
| a model of letter sequences that selects windows | not built: `ALFARUMM` reads like a word, so it would guess, and misses pass |
| **candidates** | chosen |

**Design.** The gateway has the policy, so it tests every possible reading against the list and carries one that is listed. The others, by
rank, replace padding, which a fixed size class pays for anyway. The first verdict is complete at no cost in keys, and the selection is a
function of what an advice's receiver has. The keys of 0.3.0 stay a prefix, so no second derivation is kept. No timer or state came or went.

A first version counted a listed candidate toward the size class. The review objected that a full payment was then refused and not failed, so
the candidate now replaces the last key. **A re-audit sees only what fitted**, and cannot be marked for that without revealing parties.

**Wrong guesses.** The existing any-branch key seemed to fit a BIC within text, but a plain list gives it to `Sberbank` and `Anderson` too, so
there is a new domain. A first measurement then showed that `Gröttner`, `Phillips Inc` and `Klingelhöfer` still got that key, and that
`Smith, Greene and Anderson` matched `Smith PLC`. The first scanner made derivation 15% slower.

**Time** of `PaymentRecord::validate`, in the dev profile on a loaded machine: the best of 60 batches, 2 alternating runs. A short path for
plain codes, hashed term tables and reuse between the derivations were measured only together.

| payment | keys | candidates | 0.3.0, µs | now, µs |
| --- | --- | --- | --- | --- |
| `bench`, 2 keys | 2 | 0 | 6.8 | 2.8 |
| `bench`, 12 keys | 12 | 1 | 44 | 23 |
| 2 IBANs, 2 BICs and 2 long company names | 8 | 14 | 45 | 34 |
| 8 sample pacs.008 transactions | 7 to 11, as before | 0 to 3 | 21 to 54 | 15 to 38 |
| an Ethereum and a Base58 address | 2 | 0 | 9.3 | 11.9 |

For 144,970 generated payments, the earlier derivations and both forms of the content equal those of the 0.3.0 crate.

## Readings of a plain list

A line without a legal form is now also a person with the family name first, without a numeral, with capitals as initials, and with a short
business term as a name. The name tables could not be deleted: without them `Bosch, Juan Carlos` lists every Bosch. A typed CSV has one reading.

Matches of Faker's names in 10 locales (16,000 to 20,000 of each of 7 kinds) and of 15,038 bank names from `schwifty`. Only extracts of the
official lists were available, so these bound no rate for the full lists.

| list | keys before | keys now | matches before | matches now |
| --- | --- | --- | --- | --- |
| extracts of the OFAC, EU, UN and UK lists | 870 | 903 | 2 | 2 |
| the OFAC extract's names as a plain list | 466 | 635 | 2 | 2 |
| 2,000 real BICs | 4,874 | 5,348 | 6 | 6 |
| about 3,000 Faker names, against 19,847 `Family, Given` | 18,786 | 22,239 | 4 | 387 |
| the same, against 16,428 companies | | | 785 | 877 |

That last list has hundreds of companies named by one family name. `Dumas, Alice` matches one, because Alice is also a town.

## Earlier encodings

A re-audit's mark could have been a ledger rule or a field of the policy. It follows from the position and the roster instead, which a
certificate already proves, so it also covers the verdicts that earlier releases recorded. New payments have all keys under a policy of
encoding version 1 too, since otherwise their position would not determine their encoding.

## Real company names on a plain list

Faker's names hid a false match. Any word in capitals with the syntax of a BIC, such as `PARTNERS`, was listed as a BIC within text, and any short
business term made a line a person, so `Global Snipe Equity Fund` matched `Global Equity Fund`. A word's spelling cannot decide the first case, since
`PARTNERS` and `SABRRUMM` both end in consonants, so a table of common words does. For this measurement, the table was built without the names of either side.

| about 9,000 company names from GLEIF, as | matches among 60,000 others: 0.3.0 | before | now |
| --- | --- | --- | --- |
| a plain list | 231 | 5,008 | 821 |
| OFAC XML | 194 | 317 | 323 |

549 of the 821 have a separator. In the samples that were read, most of those are the subfunds of a listed umbrella fund, which match by the name before it.

A table of 8 wallet lengths missed Cardano and Stellar. A list now has the key of a wallet's last 20 characters, and a payment a candidate for each
window of 20, which covers every length.

## What a re-audit's pass covers

A pass is right for every reader only if all readings are stored, and whether they fit depends on the parties. Only the last option was built.

| option | result |
| --- | --- |
| The first verdict honours only the stored keys. | It turns a re-audit's miss into a false pass at submission. |
| All candidates are required. | It refuses 8 keys with 14 candidates, or needs class 24 for everyone. |
| Only delimited readings are required. | It refuses full payments by their family names, and still misses `REFXEVLFRPP17`. |
| A public mark or failure where keys were dropped | It shows a bit about the parties. |
| A mark at the sender's gateway | Firms and verifiers of certificates do not see it, and it is lost with the index. |
| A second array of keys, stored and not proved | The only complete one. It changes the record, its authenticators and resharing, and multiplies the cost of a re-audit. |
| **`stored_keys_only` on every pass** | It states the claim and detects nothing more, so the miss is a bound. It is a field of its own, since programs filter on the marks. |

The second array is not complete either: to hide the parties it needs a fixed length, and a payment may have 1,024 candidates. Requiring only the capitalized words with
the syntax of a BIC would find `Beta Bank XEVLFRPP`, refuse full payments by their family names, and leave the other misses. Neither was built.

The scope was first only in JSON, so a saved table or CSV file showed a bare `pass`. It is now a last column everywhere. Another value in the verdict's
own column would be harder to overlook, and would break every script that compares it with `pass`. Only the sender can know which payments lack a key, so `check` counts them.

## One word before a comma

A table of given names decided whether `Exampleflot, Ivan` names a company, and a wrong guess passed. Giving that word the keys of a name would also have failed
`Bosch, Juan` for a listed `Bosch, Maria` or an alias `Bosch`. It now has a key of a domain in which only organizations and vessels are listed, so the table
no longer decides whether a company is found. The price is that everyone whose family name is a listed company's whole name fails until exempt. That rate was not measured.

## Person or organization

`Deutsche Example Bank` on a plain list failed `Deutsche Bank`, and a listed `Castillo S.A.` failed `Castillo, Maria`. Both texts also have a reading under which
the failure is right, so only other input can clear them. No timer or state came or went.

| option | result |
| --- | --- |
| A person only with known given names, or a table of family names | Not built. `Qusai Zaid Bank` and a company with its contact would pass. |
| No person if an adjective of origin is first and a business term is last | Built and removed. It was one more table that guesses, and left `Morgan Stanley Bank`. |
| A warning for such a line | Built and removed. The verdict stayed a bare `fail`. |
| Refuse every untyped name of 3 words | Not built. It refuses nearly every list of persons. |
| **Refuse a line with a business term that matches a shorter name only as a person** | Chosen. `Organization: ` or `Person: ` declares its type. The test compares the keys of both readings, so it needs no table. |
| Refuse a payment that matches only by the word before its comma | Not built. The auditors would never see `Exampleflot, Ivan`, and a re-audit would still fail `Castillo, Maria`. |
| Mark that failure | Not built. A verdict is public, so the mark would show how a party is written. |
| Any `PrvtId` declares a person | Not built. It can hold a customer number, which a company has too. |
| **A date of birth or a personal document declares one** | Chosen. The reader drops the comma if that changes no other key, so the record needs no new field, and the content equals that of earlier releases. |
| **The rest fails, and `policy set`, `screen` and `check` say why** | Chosen at first. The failure is now [marked](ambiguous-matches.md) for whoever has the parties. |

Names that no rule was written for, each set as one plain list. The queries are its names without one inner word, so they bound no rate of real payments.

| list | names | lines that need a label | queries | matches before | with those lines labelled | with all lines labelled |
| --- | --- | --- | --- | --- | --- | --- |
| banks of `schwifty` | 6,060 | 276 | 8,443 | 1,523 | 1,169 | 562 |
| Faker's companies, 10 locales | 1,921 | 7 | 851 | 499 | 494 | 50 |
| Faker's persons, 10 locales | 5,285 | 2 | 2,353 | 2,352 | not measured | 2,352 |

An untyped name whose business term the tables lack, such as `Sparkasse` or `Caja`, is thus still read as a person too. That measurement also found a
false pass: after any label, a generic name such as `Commercial Bank` was not listed, which lost 69 of the banks. A type's label is now removed first.

A declared person with a given name outside the table still fails: the word before the comma then has the keys of any name, which `Suharto, Jakarta` needs.
`Maria del Carmen` was such a name because of its particle, so its exemption also cleared a bare `Castillo`. Particles between given names are now skipped.
A first version thereby took `Santiago de Cuba` for given names, so `Suharto, Santiago de Cuba` passed a listed person `Suharto`. The homonyms now include 276 such places.

## Words of an address

A capitalized or common word of an address line was not screened, because each screened line takes a required key and matches listed names too. Such words
now go to `address_words`, which gives only candidates for identifiers.
