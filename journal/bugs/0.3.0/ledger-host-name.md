# No ledger node starts after a move to an unusual host name

## Found by

A model tester of the operator's tools.

## How it showed

After `firm move` to `localhost.:7125` or `ledger_1.localhost:7125`, all 7 ledger nodes exited at their next start, and no motion
could correct the address.

## Cause

The roster accepts any host, and the network library only those of RFC 1123. A running node warned, and a start failed.

## Fix

The library gets an alias for each name, and our resolver maps it back. Refusing such names in the roster would have left the
networks that already have one, and both forms are ordinary in DNS and in container networks.

## Tests

`node_starts_with_any_host_name_that_the_roster_accepts` and `resolver_gets_each_host_name_unchanged`. Both failed without the
fix. The tester's script exits with 0.

## Cost

None.
