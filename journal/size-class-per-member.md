# One size class for each member

## Problem

A gateway gave each payment the smallest class that held its keys, and the class is public. With one receiver at German IBANs and one at
British ones, which take a further key, a third member read the receiver of 40 of 40 payments from their certificates.

## Options

| option | why not |
| --- | --- |
| A higher default minimum | It moves the leak to the next class. |
| One mandatory class in the policy | One member with large messages would raise everyone's cost, and a larger payment could not be audited at all. |
| A class for each member, in the roster | The ledger could enforce it, but only the member is harmed by its own leak, and each change would need a motion. |
| **A class in the gateway's configuration** | Chosen. The sender is public, so a class that depends only on it says nothing new. |

After the change that member sees class 12 for all 40.

## Details

- The class is fixed at admission, with the policy's minimum of that moment, and travels with the payment between replicas. Choosing it
  at each commitment would show the large payments in flight when a policy lowers its minimum.
- Content tags never had the class, so repetitions needed no change. Openings derived it from the keys, and now try the classes against the
  ledger's leaf, the default first. A compact advice and the index hold no terms, and a class in the opening would have been a new format.
- Statements and placeholders have no keys, and keep the smallest class: padding them hides nothing.
- The other observables were read, not measured. A share's length follows from the class, the policy and the member count. A rejection
  waits for the periodic read barrier, so it sends nothing. The member's own links carry payments of their true length inside TLS.

No timer and no state came or went.

## Replicas

Two processes of one member with different classes showed, for the payments of the smaller one, that they have few keys. Refusing to run beside another class would
have ruled out a rolling change. Heartbeats now carry the class, and the process that takes a request pads to the largest that it has heard of.
