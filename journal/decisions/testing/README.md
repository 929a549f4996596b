# Decisions: testing

- [Protocol models](protocol-models.md)
- [A simulator of our own](simulator.md)
- [Simulating the log, and checking the simulation](simulating-the-log.md)
- [Simulating the whole stack](whole-stack-simulation.md)
- [Replaying exactly](replaying-exactly.md)
- [Showing that the checks can fail](planted-traps.md)
- [Tools for the tests on a fresh machine](a-fresh-machine.md)
- [Checking real processes under faults](chaos-on-real-processes.md)
- [The independent audit](independent-audit.md)
- [The loop, three tiers of checks, and upgrades in CI](the-loop-and-three-tiers.md)
