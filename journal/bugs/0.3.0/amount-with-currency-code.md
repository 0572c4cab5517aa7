# An amount was read 1,000 times too small (F1)

**Found by** a model tester of the input files.

**How it showed.** `EUR 250.000` above `EUR 1.250,50` was read as 250.00, and passed a limit of 1,000.

**Cause.** Sampling saw the raw cell, while conversion first removed the currency code, the sign and the exponent. Limits had the same code. Evidence beyond the first 256 KiB never corrected an earlier reading either.

**Fix.** One parser, `AmountCell::parse`, serves sampling and conversion of payments, limits and balances. The reader remembers its first assumption, and a later row with the other decimal mark is an error that names both lines.

**Tests.** `every_spelling_of_an_amount_shows_the_decimal_mark`, `decimal_mark_beyond_the_sample_refutes_an_earlier_reading` and `limits_are_sampled_like_amounts_and_none_is_taken_for_a_title`. Each failed on release 0.2.0. The case `currency_code` passes.

**Cost.** None in formats. In a comma-separated file without any evidence, `1.250` is still a decimal, as documented.
