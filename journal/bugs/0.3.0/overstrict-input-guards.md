# The guards against skipped records refused ordinary files, and missed some records and signs

**Found by** a model tester of the file readers, who compared them with release 0.2.0.

**Cause.** Each guard judged one mark without its context.

| how it showed | fix | test |
| --- | --- | --- |
| JSON metadata in an envelope was refused. | Short JSON is a message only with a currency code or a term such as `amount`. | `json_in_an_envelope_is_skipped_unless_it_may_hold_an_amount` |
| So was an amount in an envelope's header. | Such headers are counted, and each needs a message. | `envelope_header_may_repeat_the_amount_of_its_message` |
| So was the `AppHdr` of a batch. | A header is not counted if the content after it starts with a nested one. | `batch_may_have_its_own_application_header` |
| So was `card` under `paid_by`. | The column may hold known payment methods, and nothing else. | `paid_by_column_may_hold_only_payment_methods` |
| So was a quoted invoice list of two lines. | A cell is text if white space follows each separator and no line fits the table's columns. | `quoted_list_of_several_lines_is_one_cell` |
| The sign cells `Af`, `Débiteur`, `Overdraft` and `DEBIT BAL` were ignored. | Phrases and more languages are recognized, and a column such as `D/C` may hold only credit marks. | `debit_mark_is_rejected_as_a_phrase_and_in_other_languages`, `sign_column_holds_only_known_credit_marks` |
| A dash for an empty `overdraft_limit` was refused. | More titles count as descriptions. | `debit_mark_in_an_ignored_column_is_rejected_under_any_title` |
| So was a XAdES timestamp, while a Base64 message in `SignedPayload` was skipped. | The last term of an element's name decides, and Base64 of XML is a message under any name. | `long_parts_of_a_signature_are_skipped`, `signed_content_is_not_skipped_as_a_signature` |

The tests of the first six rows failed before their fixes. The script's cases `dash_cell`, `signature_timestamp` and `signed_payload` pass.

Dashes and unknown marks under unknown titles have [their own entry](unknown-sign-column.md).

**Cost.** `Overdraft` as an account's type, and `AF` outside a column such as `country`, refuse a balance file.
