# One relay per firm

## Problem

After each block, every auditor sent every other one its answers and every gateway its votes. With 60
auditors that is about 3,300 and 2,200 messages. With 252, few pairs share more than one or two
transactions in a block, so the count approaches 42 messages per payment. On 12 machines of 8 cores,
252 auditors audited 6,450 of 20,000 payments a second, with 44% of the processors idle; the tunnels
between the machines were the likely limit.

## Options

| option | messages per block, 60 auditors | outcome |
| --- | --- | --- |
| the mesh | 3,300 | the fallback |
| the dealer publishes the answers | 0 | One holder would learn the outcome without 3 others. Rejected. |
| answers go only to holders in later firms | 1,650 | Exactly 4 holders can evaluate, so one straggler delays every verdict. Not built. |
| one relay for the network | 120 | One slow or lying node delays every verdict, and with 1,000 auditors it handles 2,000 messages a block. Not built. |
| one relay per sending firm (chosen) | 48 + 660 | See below. |

## Why it is safe

- **A relay can cost a transaction one seat.** A committee has one seat per firm, and a relay carries
  only its own firm's messages. A receiver takes an answer for the seat of the sender's firm, and a
  gateway takes a vote of any auditor of that firm.
- **Nothing relayed is trusted.** An answer must match its hash and the check cubic, and a vote is
  signed.
- **Liveness does not depend on it.** Three liars can be the relays of firms whose holders are honest.
  Retransmissions go direct, so 4 honest holders still finish, one retry later.
- **Privacy is unchanged.** Answers are sent only after acceptance, and all 7 reveal only the outcome,
  also to someone with 3 shares. Every holder already received all of them.
- **Blame is weaker.** A wrong relayed answer does not show whether the holder or the relay altered it,
  so it is dropped and not counted. The relay rotates with the height, and a holder that lies about its
  own answer while it is the relay is counted. A relay that alters only the others' answers is not.
  That counter never suspended anyone.

A relay waits for the firm's other auditors for at most 6 ms. Messages about fewer than 4 transactions
go direct, so low rates pay nothing.

## Results

One run each.

| network | before | after |
| --- | --- | --- |
| 252 auditors on 12 machines, 20,000/s offered | 6,450/s; p50 11 s | sustained for 12 s; p50 516 ms, p99 876 ms |
| 1,008 auditors on 60 machines | not run | 10,000/s: p50 639 ms, p99 880 ms |
| 60 auditors on one machine, 20,000/s, 60 ms blocks | 1,203 µs per payment | 1,156 µs; 1,148 with only answers relayed; 1,134 with a linger of 12 ms |

The "after" build of the first row also has the batched vote checks and the earlier forwarding of
[block-cost.md](block-cost.md).

**Wrong guess.** I expected a fifth less CPU with 60 auditors. The differences in the last row are
within the noise of that host, which took up to 14% of the processors' time away. Context switches
stayed near 150,000 a second: an auditor is woken about as often, by fewer messages. The relay also
adds about 0.3 KB per payment on the wire. It stays for what it does for larger networks.

The cause of that small gain was the linger of 6 ms, which expired before the firm's other auditors had
sent anything. [auditor-cost.md](auditor-cost.md) has the fix.

## Inbound relays

With 1,008 auditors, 12 relays still sent about 11,000 messages of answers a block. A firm of 8 or more
now also receives through its relay: 996 + 132 + 996 messages, against 996 + 11,088.

- **It costs no further seat.** An inbound relay can withhold or alter only the answers for its own
  firm's holder. That holder then asks the others directly.
- **Nothing is trusted.** The relay names the firm of each answer, and the answer must match that seat's
  hash. A holder takes forwarded answers only from its own firm, and blames nobody for them.
- **Privacy is unchanged.** The relay sees the answers of transactions that it does not hold, which its
  firm's holder sees anyway. They follow the acceptance and reveal only the outcome, which is public.

With 60 auditors it did not pay: the auditors' CPU was 647, 632 and 687 µs against 598, 625 and 646, with
1.3 KB more on the wire and about 60 ms more latency at 300 ms blocks. The bound of 8 is not tuned.

## Open

- With 1,008 auditors, 20,000/s collapsed to 3,100/s and connections timed out. Deals are still one
  message per gateway, auditor and block, nearly one per share at that size, and retransmissions return
  to the mesh when the network is already congested. I did not confirm which of the two it was.
- One run with the auditors not bound to processors had a p99 of 2.2 s at 20,000/s, with signs of
  suspensions. It preceded the second rule of [absent-holders.md](absent-holders.md).
