# A listed party passed in four more spellings

**Found by** a model tester of the file readers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `SABRRUMMKST` passed the list line `SABRRUMM, Moscow` (a regression). | The first word was listed only as a family name. | It is listed as a BIC too. | `listed_bic_before_a_city_covers_its_branches` |
| `Avia2000,LLC` passed `Avia2000 Ltd`. | One word with a digit was only an identifier. | A comma separates words, and any punctuation separates a legal form from a name. A first version had only the comma, and `Avia2000-LLC` passed. | `comma_separates_a_name_with_a_digit_from_its_legal_form`, `any_punctuation_separates_a_name_with_a_digit_from_its_legal_form` |
| A legacy Bitcoin address under `btc_address` passed. | The column counted as a postal address. | A code of 26 or more characters in an address column is an error. | `wallet_in_an_address_column_of_any_title_is_an_error` |
| `Nil` matched nothing (a regression). | A placeholder has no screening keys. | `Nil` is screened in any spelling but `<nil>`. A first version missed `nil` and `Nil.`. | `name_nil_is_screened` |

The tests of `Nil` and of any punctuation failed before their fixes. The script's cases `bic_branch`, `legal_form` and `wallet_column` pass, and no spelling of its comparison matches in release 0.2.0 only.

**Cost.** The line `MARTINEZ, Ivo` then [matched `Martinez Ana`](family-name-as-bic.md). `NIL` for an absent value takes a screening key, and fails under a list with that line; it matches nothing in sample files of the OFAC, EU, UN and UK lists. An identifier such as `LTD-A1234567` may take one more key. [The rates](../../input-file-checks.md#rates) were measured again.
