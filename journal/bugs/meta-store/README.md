# Bugs: the MetaStore

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [A2: the first node of a cluster that grew from one](a2-grown-first-node.md)
- [A6: the MetaStore went on after most of its disks had gone back](a6-metastore-majority-went-back.md)
- [D1: hundreds of nodes that started at once formed no cluster](d1-start-storm.md)
- [D6: sealing out took a vote, and so had to wait ten seconds](d6-sealing-out-took-a-vote.md)
- [D7: proofs were voided needlessly](d7-proofs-voided.md)
- [D8: no leader on slow disks](d8-slow-disks-no-leader.md)
- [D10: what outgrew a register or a message](d10-outgrown-registers-and-messages.md)
- [A core that was given up in error lost a write](core-given-up-in-error.md)
- [An election waited for a disk that had just begun to hang](election-waited-for-a-hung-disk.md)
- [A first node that had gone on alone was believed, once it had heard of the growth](forked-first-node-had-the-true-view.md)
- [`init` and `restore` gave up on slow members](founding-gives-up-on-a-slow-disk.md)
- [A founding took another's success for its own](founding-took-anothers-success.md)
- [To give up the core cost the others their proofs](given-up-core-dropped-memberships.md)
- [A node that joined with a used folder ended a cluster of one](join-ends-cluster-of-one.md)
- [An old core went on, though a machine had seen the store go on without it](old-core-on-a-running-machine.md)
- [Former members of the MetaStore brought back the store that they had](former-members-elected-an-old-log.md) (replaced)
- [A member of a lost history ended its node, or served that history](member-of-a-lost-history.md)
- [A rebuilding that was cut short left the MetaStore with two histories](rebuilding-cut-short.md)
- [A node whose disk crawled never became a member of the MetaStore](crawling-newcomer.md)
- [A second recovery was undone by nodes of the first](second-recovery-undone.md)
- [A core that was given up hid a move to another machine](lost-core-hid-a-move.md)
- [A member heard of no change for an hour, after it started on a large map](member-deaf-on-a-large-map.md)
- [The last two to come back from an outage were sealed out](sealed-out-after-an-outage.md)
- [An upgraded node stayed unhealthy while two members were down](upgraded-node-stayed-unhealthy.md)
- [A reboot waited for a new member whose disk had gone back](reboot-beside-a-new-member.md) (replaced)
- [A voter was added in one step, and one old disk lost a write](voter-added-in-one-step.md)
- [No leader while a crawling disk completed the majority](vote-on-a-crawling-disk.md)
- [A store of two asked for `recover` when one disk went back](two-members-asked-for-recover.md)
- [A superseded member never heard that it was](superseded-and-not-woken.md)
- [An emptied member counted as sound once it had the start of the log](partial-copy-counted-as-sound.md)
- [A half-copied member passed for one that was put back](partial-copy-passed-for-put-back.md)
- [New members believed that a lost history had removed them](new-members-believed-themselves-removed.md)
- [A member dropped a seed that had a write's last copy](seed-dropped-with-a-last-copy.md)
- [One member's new address froze the membership, and status said healthy](new-address-froze-the-members.md)
- [Members that had moved dialled only their old seeds](moved-members-dialled-old-seeds.md)
- [A failed join let a cluster of one grow undeclared](failed-join-counted-as-growth.md)
