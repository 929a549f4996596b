# Recoveries that now send the operator's time

[`recover` is refused if the nodes' clocks disagree with the operator's.](../bugs/recovery/tokens-fall-beside-slow-clocks.md)

| test | what changed | why that is as strict |
| --- | --- | --- |
| `tokens_rise_though_most_survivors_clocks_are_behind` | Each recovery has the true time as its witness. If the third is refused for the clocks, they are set right, and it is given again. | Any other refusal fails the test, and the three floors must still rise. If nothing is refused, the scene is the old one. It has four seeds, where it had one. |
| `woken_recover_recovers_serving_shard` | Its request over HTTP has `now`. | Nothing else differs. |
