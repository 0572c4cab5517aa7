# `accept-disk` as root followed symbolic links (part of P38)

**Found by** a review by a model.

**Symptom.** None was observed. The command changed the owner of three paths that the node's user controls, so a link there gave that user any file or directory.

**Cause.** It wrote as root, and called `chown`, which follows links.

**Fix.** A thread with the node's user and group writes the files. Only a data directory that belongs to root changes its owner, through a descriptor from a walk that follows only root's links.
`lchown` would have left the links among the parents, and refusing every link would refuse a data directory that root has linked to a volume. The fix has no cost.

**Tests.** `only_links_of_the_superuser_are_followed` and `acceptance_gives_no_target_of_a_link_to_the_node_user`.
