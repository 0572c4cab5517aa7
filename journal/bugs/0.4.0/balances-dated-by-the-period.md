# Balances with the date of an end of their period

A period across midnight counted as certain if both balances had one date within it, even if it had one second of that date. Banks that date
both balances by the start or the end of the period were filed for an adjacent day, and `--date` could not correct that. The period must now
contain the noon of that date. That is also enough after a `PRCD`, which was refused.

`--date` with one day also joined the statements of two days, since each could be of that day. Their combined length is now checked.
