# `#N/A` and a byte order mark were payment ids (inputs, finds 3 and 17)

**Found by** a model tester of inputs. Two equal payments with the id `#N/A` counted once, and again after the file was corrected. An id that
started with U+FEFF was one payment in the API and another in a file.

**Cause.** Only parties were checked for error values and placeholders. The check for padding did not know the mark, which the row reader removes.

**Fix.** `check_new_id` refuses both for a new payment, in files and in the API. A file also refuses an id of only punctuation, and an error value in
`original_payment_id`. Putting the check into `check_payment_id` was rejected: an accepted payment with such an id could then be neither voided nor returned.

**Bound.** A file does not find an id that the API of 0.3.0 or 0.4.0 accepted with the mark.

**Cost.** A program that uses the id `NULL` or `none` must choose another. **Test.** `payments_csv::new_payment_id_is_no_error_value_placeholder_or_marked_text`.

**Replaced test.** `former_ids::payment_keeps_its_former_id_after_a_byte_order_mark_…` submitted a marked id as a stand-in for a payment of 0.2.0, which is now
refused. It asserts that refusal, and `payment_ids::former_record_has_the_byte_order_mark_…` asserts the three former ids and their conversion. No test submits against a marked payment any more.
