# Distance on one machine

## Problem

The main path was tuned on loopback, where a further hop costs nothing. Seeing the effect of distance took
separate machines.

## Options

| option | verdict |
| --- | --- |
| `tc netem` | Needs privileges, and cannot tell parties apart on one address. |
| a proxy process | Every address in the genesis and the roster would need a second one for its own firm. |
| a due time on each queued message | The 1 MiB at which a sender feels backpressure would cap a link at 10 MB/s with 100 ms each way. |
| a relay inside one of the two nodes | Chosen. |

Only the last was built. The relay stamps each chunk when it reads it, on a thread of its own, and holds up
to 64 MiB in each direction. For the transport, the accepting node adds it in memory once the handshake has
named the peer, so operators' commands need no setting. Consensus opens its own sockets and connects only
different firms, so there the dialer goes through a loopback port.

The value is a file of the cluster and reaches the nodes in their environment. Nodes that join later get it,
and no deployment's configuration has a field that slows it down.

## Result

With 10 firms, 3 members and a round trip of 200 ms, one run of `bench --rate 8000 --duration 10` audited
all 80,000 payments in 11.4 s, with a median of 1,491 ms. The machine had a load of 50 on 32 cores.

## Limits

Timers round up to a millisecond. TCP still sees loopback, so slow start, loss and bandwidth do not appear.
The relay's CPU time counts toward the node's.

## Without the relay

The relay cost each message two wake-ups and three copies, and consensus a further loopback connection. Now each receiver holds its decoded messages back, on the thread that reads them. A command
adds no delay, so its peer adds both. Handshakes and the closing of a full socket are no longer delayed, and a thread that is busy stamps a message late.

At 20,000/s on 32 vCPUs, a round trip of 30 ms added 108, 133 and 171 µs to a payment's CPU with the relay, and 14, 86 and 62 without. Both builds saturated the machine, and the second also had
[the cheaper links](link-cost.md).
