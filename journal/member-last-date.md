# A removed member receives up to a last date

## Problem

Ledger nodes see the tags of every submission. When a removal voided one, the gateway submitted its payments again, except those for the leaver,
which so named their receiver. Release 0.3.0 drained the member for 15 s first. A longer fault, a restart or a takeover outlasted that.

## Options

| option | result |
| --- | --- |
| A longer drain | Any timer only moves the leak. |
| A decoy to the sender itself for each ineligible payment | The ledger could accept it. |
| New tags for each attempt | Idempotency needs the same ones. |
| Refusing only new payments to the leaver | A restarted gateway cannot tell a new payment from a repeated one. |
| **The receivers of a date never shrink once the window has reached it** | Chosen. The leaver receives, and owes statements, for up to 30 more days. |

## What the first design missed

- A payment for a date beyond the window is ordered too, so that its refusal is final. It can be in flight, and has no commitment if it is for
  the leaver. After a removal all such payments get a placeholder.
- The window can reach that date at midnight while the payment is in flight. A reviewing model found that. A margin of one day would have
  made the last date impossible to close on request, so the gateway remembers instead that the date was outside the window at admission.
- A window can be unbounded. The last date is then 30 days ahead, and later dates have the bound that docs/security.md states.

One timer, the state `Draining`, two waits of commands and the gateway's scan of its queue left the current rules; the first two stay for the
replay of version 3. One date for each leaver came, and one flag of a pending payment replaced another.
