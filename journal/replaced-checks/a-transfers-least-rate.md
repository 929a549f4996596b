# A transfer's least rate is eight times the log's growth

`a_transfer_that_gives_way_still_outruns_the_log` wanted 590 to 610 MB/s beside a log of 150 MB/s. That floor [was doubled](../decisions/speed/the-cheaper-way-back.md), and would now be over the limit of 1,000.
So the test has a log of 100 MB/s, and wants 790 to 810. Its scene and its tolerance are unchanged.
