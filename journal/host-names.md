# Host name lookups

## Problem

tokio resolves a name with `getaddrinfo` on its blocking pool, inside the connect timeout. Three faults followed, each shown on real processes:

| fault | effect in 0.3.0 |
| --- | --- |
| One firm's 6 names get no response. | Each lookup holds a thread for 10 s and cannot be cancelled. A gateway's 8 blocking threads also run its proofs, so every gateway answered 503 after 46 s. |
| The first of two name servers is down. | Each lookup takes 5 s, and the connect timeout is 2 s. No restarted node connects. |
| A name's first address drops packets. | One timeout covers all addresses, so the second is never tried. |

## Options

| option | verdict |
| --- | --- |
| An asynchronous resolver, such as hickory | It needs no thread, but bypasses `nsswitch.conf`, so names that the system resolves could stop working. Not built. |
| Longer timeouts | A tester found that 15 s does not help a ledger node: the consensus library rejects a peer's handshake while its own dial to that peer runs. |
| A thread for each lookup, at most one for each host, with the last good result kept | Chosen. `curlew-dns` serves the transport, consensus and the Rust client. |

A caller may time out freely, since the lookup goes on and serves the next attempt. Consensus waits only 400 ms for that reason.

The transport tries one address in each attempt, and skips those that have failed until all have. A race between the addresses would save 2 s for each dead
one, but would not cover an address that accepts the connection and fails the handshake. An index into the answers does not work, because name servers rotate them.

One timer came (`REFRESH_TIMEOUT`), and none went.
