# The committees of moved rows

## Problem

Every move drew a new committee, and any auditor can have all its rows moved by reporting corruption or an empty
disk. Four firms sit together on 7.1% of the draws. After 12 reports they had held 4 shares of 81 of 200 rows, and
after 12 empty disks of 96. Nobody became a suspect.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| a motion after a few reports | It delays the repair of real losses, and each report before it still pays. |
| keep the first committee's firms | The ledger counts the new holders' acknowledgements, and does not know that committee. The old holders would have to attest it in a further round, and gateways would need it too. |
| derive it from the claims | Liars claim rows in order to get seats. |
| the existing draw with a fixed beacon | Its shuffle changes wholly with the number of available firms, so each outage is a new draw. |
| **a fixed order of firms for each position (rendezvous hashing)** | |

The ledger needs no state, and no stored event changes: a commit names the network's id in place of a beacon. A row
has two sets of firms in its life, so 4 firms hold 13.7% of the rows, whatever the number of repairs and refreshes.
A firm that makes itself unavailable is replaced by one other, which never adds to their seats.

## What the draw had done for progress

- A new holder that refuses its rows, or aborts the check of the tags, used to be avoided by chance. The ledger now
  takes the seats from the most frequent ones.
- **Wrong guess: reports of silent peers find the cause of an abort sooner.** Other holders also time out on the liar's
  victim, so the victim was named most, and the liar kept its seat for good. Ties are now broken at random.
- **Wrong guess: re-audits need no draw either.** They avoid auditors by failure rate. With fixed committees the rates
  are confounded: 1 of 400 random runs did not finish. Unseating the most frequent holders of the aborted rows fixed that
  run and failed the test with 3 lying firms. A re-audit's request therefore keeps the draw, but not while a reported
  loss or corruption could be its cause.

## What remains

- The order is public. A Byzantine proposer can steer a transaction to a position whose later committee suits 4 firms.
- Four firms that make jobs or re-audits fail, or accuse honest firms, still get other committees. Unlike a report of
  corruption, that shows as suspects and retries. A repair during an honest firm's outage admits the eighth firm.
- A checkpoint's committee is still drawn every time.
