# A damaged code selected another counterparty (F44)

**Found by** a model tester of the message formats.

**How it showed.** A spreadsheet saved `011000099` as `11000099`. The next agent then gave the counterparty, and the payment passed under its limit.

**Cause.** Codes were neither normalized nor validated, and the clearing system was ignored.

**Fix.** One function normalizes the codes of the directory and of messages. Requiring 9 digits was rejected, since other countries' numbers have 5 to 8. Malformed codes and unread code columns are errors. A number that may belong to another clearing system is an error until the directory names the system.

**Tests.** `directory_code_matches_as_a_spreadsheet_saves_it_or_is_an_error` and `number_of_another_clearing_system_selects_no_member`. Each failed on release 0.2.0. The case `routing_number_without_zero` passes.

**Cost.** Two members cannot have numbers that differ only in leading zeros. The first fix still let a non-US number select its member if a file used it only in another system. Such a system must now be in the country of all of the member's BICs, so a directory without them has to name it.
