# Steady clocks that drift from the wall clocks expire rows early

**Open.** The customer's `drift` check runs each steady clock 0.99% fast or slow, and leaves the wall clocks right. On 6a96e7f4, 8 of 1,302 rows expired 37 to 63 ms early, where it allows 25.
Each came within 3 s of a fast node's return from being cut off for 5 s. It failed in all three runs since, by up to 151 ms on e26df656. It had passed on 6c36c60d with the same time layer, so a later change may have exposed it.

A node counts on by its steady clock from its last reading of the replicas' wall clocks. That is 10 s old on a busy shard, and older on an idle one or after a cut.
The log takes the latest stamp. a142a9c6 does the same.

On Linux the two clocks have one rate, since NTP slews both (`clock_gettime(2)`). They part only where the wall clocks are stepped, as by `ntpdate`.

| option, none of them built | against it |
| --- | --- |
| Count by the node's own wall clock, while that is within 2% of the steady one | One machine's small step then moves the log's time, which it cannot today. |
| Read the wall clocks again as soon as the node's two clocks part | A node that was cut off cannot, and that is the case which was seen. |
| Hold stamps back until that reading has succeeded | It is probably right, but it makes writes wait in a new place, and was not tried. |
