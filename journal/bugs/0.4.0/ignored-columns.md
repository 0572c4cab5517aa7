# Columns and options that were ignored without a message

A limits file with `monthly_limit` or `valid_until` was accepted, and the column was not enforced. Any unknown column
is now an error. Only remarks, under a title such as `note`, are still skipped: ordinary spreadsheets have them.

The other inputs, checked for the same fault:

| input | finding |
| --- | --- |
| member directory | Ignored any column without codes. A condition is now an error, and the rest a warning. |
| `statement submit --member` | Was ignored for CSV. A row of another member is now an error. |
| payments and balances | Already warn, and refuse a column that may name a party or hold a sign. |
| TOML configurations | Already deny unknown keys. |
