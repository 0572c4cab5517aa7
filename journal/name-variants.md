# Name variants, exemptions and larger size classes

## Problem

`GAZPROMBANK JSC` passed the OFAC list. Of the four full official lists, 0% to 17% of the names were found with another legal form, a title, no middle name, `&` for `and`, or a cut at 35 characters. Auditors can only test keys for equality. Stored records cannot get new keys, and content tags and advices are hashes of a payment's keys.

## Which side derives the keys

[The experiment](../experiments/name-variants/README.md) has the inputs and the full tables. Recall is of primary names, before the independent check below. Bytes are the 7 shares of a payment with 4 identifiers and 2 company names.

| variant keys on | form abbreviated | form dropped | middle dropped | title | cut | matches in 100,000 | bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| neither side | 11% | 5% | 8% | 0% | 2% | 51 | 23,412 |
| the list | 12% | 97% | 98% | 0% | 100% | 83 | 25,424 |
| the payment, all of them | 15% | 6% | 8% | 99% | 3% | 129 | 45,266 |
| **the list for omissions, one payment key for additions** | 99.8% | 98% | 99% | 99.9% | 100% | 119 | 29,299 |

A payment cannot restore what it omits, and a list cannot enumerate what a payment adds: 12 forms in 2 positions for about 40,000 organization names would alone fill the 1,000,000 keys (estimated, not built). So each side removes what the other may lack.

Two options with no extra payment key were rejected without being built:

- Replace the exact key by the reduced one. An earlier list would then miss new payments, and exempting `Mars GmbH` would clear the listed `LLC Mars` under its own spelling.
- Let the gateway, which knows the list, share whichever variant is listed. A re-audit under a later list would then disagree with `screen`.

## Compatibility

Exact keys are unchanged on both sides, and only they enter the content tag. The policy's encoding version decides whether a transaction carries variant keys, so the receiver of an advice derives the same keys without trying both sets. Trying both would give a valid advice to a sender that omitted the variants. The price is that payments under a version 1 policy get only the second row of the table, even after an upgrade.

A list's omissions are hashed in the domain of exact keys, so they also find stored records. A name that had a legal form is hashed in a domain of its own, so `Petra GmbH` does not match the vessel `Petra`.

Two spellings with equal exact keys, such as `ACMELTD` and `ACME LTD`, are still one payment. Only the submitted spelling gives an advice that verifies.

## False matches

Legal forms and generic words come from `rigour`, which has spelled-out and transliterated forms. `cleanco` was kept for the test's variants. A remainder that is generic or under 8 characters keeps the family of its legal form in its key. The thresholds 3, 4 and 8 were first guesses; the last is swept below.

The rules were adjusted on Faker names and on the lists' own variants. The first run on the real names gave 121 matches. One rule was changed after reading them: `APS Holdings` and `OSK Holdings` both reduced to `Holdings`, because their initials spell legal forms. That removed 3, and adding the other word order of undivided names added 1. The margin to 0.1% is small, and companies alone are above it.

The cut of a listed name is a key even when it is only a legal form (`OBSHCHESTVO S OGRANICHENNOI OTVETST`). A payment with that text cannot be told from the listed party's, and no uncut name matches it.

`Petra` still matches OFAC: it is a strong alias of a vessel, and dropping one-word aliases would pass listed parties. It needs an exemption. Numbers under 6 digits are no longer loaded from official lists (971 in OFAC's), and none of the accounts 1 to 9999 matches.

## Independent check

A second model wrote variants without reading the rules. Single changes of a legal form were found for 98% or more, but a title after the name for 0%, a title before a cut for 0.5%, and one dropped middle name of several for 6%. The lists' remarks still lost 5 of 7 wallet addresses and 7 of 18 IMO numbers of the EU, and 17 of 103 tax and registration numbers of the EU and the UK. The corrections take 18% more keys and about 430 more bytes a payment.

The check also tried to bring the 100,000 real names clearly under 0.1% without excluding any. Exact names and the list's omissions alone give 83 matches, so only legal forms leave a choice. Each row has the corrections above. Recall is of primary names whose form is replaced by `Ltd`, `GmbH`, `SA` or `Inc`, or that get a form added.

| rule | matches | form replaced | form added |
| --- | --- | --- | --- |
| any form from 8 characters | 122 | 93% | 97% |
| **the same, and initials of 3 characters need a translation of their form** | 117 | 93% | 97% |
| with that, a generic word counts as 2 characters | 113 | 89% | 97% |
| with that, any form from 10 characters | 112 | 89% | 97% |
| with both | 110 | 82% | 96% |
| every name needs a translation of its form | 105 | 37% | 58% |

No row reaches 100, and the last four pass listed parties to clear a few unrelated ones, so they were rejected. The initials rule clears large payers such as `UCB SA` and `NSK Ltd`, and loses 35 of 8,552 replaced forms. The sample holds listed banks and issuers, which no rule should clear.

118,057 other real names, whose matches were not read, match at 0.049% both before and after these changes. Frequent personal names match at 0.24%, and at 0.086% with exact keys only: for those, dropping middle names and staying under 0.1% exclude each other.

An IBAN among other words was first found by its check digits. One in 97 shorter readings of a grouped IBAN has valid ones too, so `iban_validate` now checks the country's length.

## Exemptions

An exempt key is left out of the buckets, so the proof and the re-audit circuit do not change. Omitting an exempt party's variant keys at the gateway would be more precise, but a re-audit could then neither apply nor withdraw an exemption.

## Size classes

A value has 1 or 2 keys as a rule, so 24 values need 48. The proof had a row for each pair of keys, and its 512 rows hold 23 keys at most. A 10th sumcheck round would hold only 37. The pair equations are now combined with powers of β and grouped by fingerprint, which takes n - 1 rows; for 2 keys the row is the same as before. The slopes are still quadratic, so 48 keys take 156 KB. A class of 8 keys keeps a payment with two company names at 28.6 KB instead of 36.9 KB. It shows observers one more class; `--minimum-size-class` hides that.

A value can have 3 or 4 keys (`Acme 21, Ltd.`). If a payment would exceed 48, each value keeps its 2 most general keys.

## Wrong guesses

- Look-alike letters were first converted to the script of most letters in any word. `Ms` before a Cyrillic name became Cyrillic, and titles were found for 96.7% of persons. A wholly Latin word now stays.
- `company limited` as one form took the `LIMITED` of a following `LIMITED LIABILITY COMPANY`.
- A plain line was first split wherever a number stood beside a word, which listed `payer` for `payer 000000000000001`. An existing test caught it by the key count.
- A bare `404` as the mark of a failed download refused a list with the identifier `300`. A property test found that.

## Time

On a shared 32-core host, one thread, single runs: the keys of an identifier take 0.5 to 0.7 µs instead of 0.2 to 0.4, and those of a real name 2 to 8 µs instead of 0.2 to 1.8.
