# Failed starts left empty log segments

Each start created a segment in each log, and only pruning or a replacement deleted any. A ledger node that restarted
every second on a full disk added 2 files each time.

`Log::open` now renames the last empty segment to the next number, and removes the other empty ones.

| option | why not |
| --- | --- |
| Append to the empty segment. | A power loss can empty a segment whose locations are in the archive's index. They would name other records. |
| Create, then remove. | A start that fails between the two still adds a file. |
| Remove, then create. | A failure between the two lets the next start use the number again. |
