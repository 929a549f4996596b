# The promises at c6f276d1

*2027-01-09.* An independent tester (a model) wrote exact models of all three databases and their watches, and saw them catch forged answers.
[The list](../../testing/PROMISES.md) has each verdict: 84 held, some of them only in the part that was tried, 33 were broken, and 96 were not judged.

Seven runs on five or seven nodes had 94 faults, with splits and moves, and showed no breach. Nor did 27 of the audit's scenarios, nine of the customer's recorders, or 11 scripts.
The scenarios and recorders ran shorter than by default, and the recorders at a lighter load. The broken promises fell to known bugs' scripts and to testers' new finds.

## Repeated in part at 378c70a1
That has nearly all fixes of format 7. The tester's script for the repetition ran unchanged. Its three runs against the models passed, as did its scenarios of the audit and its recorders.
The bugs' scripts that still failed are known issues. The verdicts were not drawn again, so some promises that they call broken have since been mended.
