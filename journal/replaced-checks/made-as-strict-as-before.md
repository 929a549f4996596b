# Checks that were made as strict as they had been

| check | it had lost | now |
| --- | --- | --- |
| `upgrade.py` | the way back, and the health of all nodes after each step | Two nodes go up and back first. All five must be healthy at each step. |
| `NoFalseAlarm` | One rotten store excused an alarm anywhere. | It counts by node. |
| the tables' model | every format but the newest | All 20 seeds run in each format that is still logged. |
| `against_memory.rs` | keys of 70,000 bytes | It has them, beside those of 9,000. |
| the donor with a stray row | Its pinned seed asserted nothing of the scene. | The row is planted on a donor just before the others return, and a refusal must be seen. |
| `flipped_bit.py` | It took any answer that had the right text in it. | It demands status 200 and the exact value. |
| `old_data_opens.py` | With e51ed8b it stopped at a cursor, which is refused by design. | It demands that refusal, and goes on from a new cursor. |
| the forgery `restoreAKeyOfAnotherMoment` | It could copy a key that had not changed. | It copies the newest. |
| the audit's `forwarders` | It took a slow replica for a forwarder, and so killed three of five. | It goes by the log's servers. |

A second reader (a model) found eight as strict, and ran three of them. The tables' model then had only four seeds for each earlier format. Nobody has run `old_data_opens.py` on e51ed8b since.
