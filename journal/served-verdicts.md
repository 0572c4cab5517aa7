# Served verdicts after a restart

This choice broke the promise of final verdicts, and [was replaced](bugs/0.3.0/served-verdict-not-final.md).

## Problem

A gateway serves a verdict from 4 votes before the ledger records them. In 4 of 10,000 random simulations it then lost
its disk, the ledger never got those votes, and after a timeout of 30 s the payment was `pending` again.

A gateway with an empty disk cannot tell that case from one in which no verdict was ever served. The votes exist nowhere,
so it cannot repeat the verdict either.

## Options

| option | result |
| --- | --- |
| Write each counted verdict to a journal before serving it | Built earlier. It covers a kill, but not a lost disk, a power loss or a standby on another machine. It put a thread hop and a write before every verdict. |
| Serve only recorded verdicts | Not built. It adds a block to the latency, and gives no verdict while the ledger is stalled. |
| Answer 503 without a timeout | Not built. One payment that has lost its holders would end the gateway's listing, and fail every resubmitted file that contains it. |
| Forward the counted votes to the ledger | Not built. It needs a new kind of entry and of evidence, and only shortens the window. |
| **Say `unknown` for a payment of an earlier session** | Chosen. The rule reads no disk and no clock, so the journal is deleted. |

The 30 s of 503 remain, but no longer for safety. Within the fault bounds the ledger records the verdict in that time, so a
client sees only an error or the same verdict, and one that does not know the new value keeps working.

The price of deleting the journal: a verdict that was served in the 2 s before a kill, and that the ledger lacks, is not served
again until its holders reach the ledger. Meanwhile it gets 503 and then `unknown`. It had no certificate in either case.

The history checker excuses `unknown` only from the sender's own gateway after a restart, and counts it as a missing
verdict for the 60 s promise.
