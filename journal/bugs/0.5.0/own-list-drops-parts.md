# Typed and plain lists dropped parts of an entry (P26)

**Found by** three model testers (clients, reports from users, a new user). The person `Zhang`, `Na` was listed as `Zhang`. `48213` was dropped. A cell with two values and a line with `AKA` listed neither value. `#REF!` was loaded.

**Cause.** The typed reader tested each cell for a placeholder, although a cell is only a part of a name. It shared the official lists' filter of short numbers, and took a cell for one value.
On a plain list `#REF!` was a comment, and only `aka` in lower case separated names.

**Fix.** A part of a name is always listed. If it may also be a placeholder (`NA`, `None`), the other part is listed alone too, with a warning. A cell is split, and searched like an official list's.
A plain line gains the identifiers that the scanner finds and its own readings lack, with the name beside them. A spreadsheet error, and several names in a person's cell, are errors with their line.

**Options.** Listing both readings for `Na` too would fail everyone named `Zhang`, so `Na` and `Null`, which no program writes for an absent value, have one reading.

**Cost.** A list with a spreadsheet error no longer loads.

**Tests.** `part_of_a_name_is_no_placeholder`, `typed_cell_lists_each_value`, `plain_line_lists_each_value` and `spreadsheet_error_is_refused` in `curlew-formats/tests/screening/list_cells.rs`.
