# `genesis install` refuses the party that moves

## Found by

A model tester of the operator's tools.

## How it showed

The documented edit of an address in the genesis was refused for the firm whose address it is, and for any party that had joined
later.

## Cause

Each installation compared the genesis with the party's first `public.json`.

## Fix

Only the first does. Later ones compare the network id, which covers every name and key.

## Tests

`install_accepts_only_the_published_part_and_the_same_network`. It failed without the fix. The tester's script exits with 0.

## Cost

A second genesis can misstate the party's own address.
