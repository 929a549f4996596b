# The journal

Why Stratum is as it is. Entries are kept as they were written, and one that a later one replaced says so in its first line.
[The documents](../README.md) describe today's product. Each directory has an index, which must list a new entry.

Entries name builds by their commits, and [the changelog](../CHANGELOG.md) says which of those are releases. *The customer* is Kestrel, whose *brief* has the promises and the load,
and whose *list* is of reported bugs, each with a script. Reviewers and testers are models.

## Decisions

One file for each key decision: the problem, the options with their numbers, what failed, and what we guessed wrong.

- [The log, the MetaStore and the peer network](decisions/log/README.md)
- [The stack, its layers and the store](decisions/replica/README.md)
- [The three databases](decisions/databases/README.md)
- [What all databases share](decisions/platform/README.md)
- [Running a cluster](decisions/cluster/README.md)
- [Speed and overload](decisions/speed/README.md)
- [Testing](decisions/testing/README.md)

## Bugs

One file for each bug: how it showed, its cause, the fix and what the fix cost. A name that begins with a code, such as
`a1-`, is from the review of the first release, which ranked its findings from A, the worst, to E.

- [Early bugs, and what found each](bugs/bugs-found.md)
- [The log](bugs/log/README.md)
- [The MetaStore](bugs/meta-store/README.md)
- [The stack, its layers and the store](bugs/replica/README.md)
- [The three databases](bugs/databases/README.md)
- [Imports](bugs/imports/README.md)
- [Overload and memory budgets](bugs/overload/README.md)
- [Repair, moves and upgrades](bugs/cluster/README.md)
- [`stratum recover`](bugs/recovery/README.md)
- [Backup and restore](bugs/backup/README.md)
- [TLS and rights](bugs/security/README.md)
- [The clients and the command line](bugs/clients/README.md)
- [The tests themselves](bugs/testing/README.md)

## Checks and measurements

- [Searches](searches/README.md): reviews, audits and hunts for bugs
- [Replaced checks](replaced-checks/README.md): tests that were themselves wrong
- [Past runs](runs/README.md): benchmarks and checks of earlier builds
