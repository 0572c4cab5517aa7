# A node ignored SIGTERM just after its upgrade or admission

**Found by** a new test of the upgrade barrier, which hung while it stopped a node.

**Cause.** The wait at the barrier, or for an admission, installed signal handlers and dropped its listeners. A signal before the node's main loop reached nobody.

**Fix.** One listener lasts as long as the process. **Test.** `signal_between_two_waits_ends_the_second` fails without it. **Cost.** None.
