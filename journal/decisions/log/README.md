# Decisions: the log, the MetaStore and the peer network

- [The loglet protocol](loglet-protocol.md)
- [Resolving appends by reading](resolving-appends-by-reading.md)
- [The restart rule for log servers](restart-rule.md) (replaced in part)
- [A position carries its segment](marks.md)
- [A seal counts the unsure, and `resume` ends its wait](a-seal-counts-the-unsure.md)
- [Log storage](log-storage.md)
- [The MetaStore](meta-store.md)
- [The MetaStore's restart rule](meta-store-restart-rule.md) (replaced)
- [A voter is one life, and refounding takes everybody](a-voter-is-one-life.md)
- [Restarting beside the dead](restarting-beside-the-dead.md)
- [Sealing out a node whose disk is bad](sealing-out-bad-disks.md)
- [The peer network](peer-network.md)
- [Formats that can grow](formats-that-can-grow.md)
- [Signing sessions](signing-sessions.md)
- [Whose disk is this, and has anything been lost?](identity-of-disks-and-nodes.md)
- [The MetaStore has histories](histories.md)
- [A cluster of one says at its founding whether it may grow](declared-growth.md)
