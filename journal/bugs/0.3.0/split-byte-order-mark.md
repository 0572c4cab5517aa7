# A byte order mark at the end of a buffer stayed in the payment id

**Found by** a model that fixed the readers, by reading. Promise: I11.

**Symptom.** A row of concatenated exports got another id if its mark crossed the end of a read buffer, so an edit earlier in the file could get it accepted twice.

**Cause.** The row reader looked for the mark only in the buffered bytes.

**Fix.** A source's buffer always has the whole next character.

**Test.** `byte_order_mark_of_a_row_is_removed_across_the_end_of_a_buffer` failed without it.

**Cost.** None.
