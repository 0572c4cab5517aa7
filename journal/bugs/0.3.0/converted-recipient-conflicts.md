# A converted file with `ship_to` conflicted with itself after the upgrade

**Found by** a model tester of the fixes to the input files.

**How it showed.** `validate` and `submit`, repeated after the upgrade, reported other content.

**Cause.** The conversion moved the column to `address_lines`, and kept the former record of a CSV row only for a byte order mark.

**Fix.** It keeps every former record with the same id.

**Tests.** `converted_recipient_repeats_and_a_corrected_message_conflicts`. Only the script of the tester was run without the fix. The script passes with the fix.

**Cost.** Such a converted file has the columns `message_references` and `former_fields`.
