# Six verifiers in a network of 7 firms

A network of under 10 firms with auditors in only 7 accepted on 6 acknowledgements, so that one firm's outage did not stop it. A member with 3
accomplices could then skip an honest holder and forge a pass. `firm remove` also took 10 firms to 9, where 3 keystores give the beacon key.

Protocol version 4 always requires 7 verifiers, and a network of 7 firms refuses payments while one is down. `genesis assemble` needs 10
firms. The ledger refuses a removal from 10 to 9, and an unforced loss that leaves auditors in under 9. These are ledger rules because two
concurrent commands would each pass a check of their own. A network that already has under 10 firms can still remove one: its ledger
tolerates 2 liars either way, and it would otherwise need 11 firms before it could expel a bad one.

Tests with 7 firms and a missing holder failed, and five more still passed although their payments were now refused. A temporary log line at
each batch that closed with 6 acknowledgements and no seventh verifier found those. They got an eighth firm that is always suspended, so it
substitutes and changes no committee.
