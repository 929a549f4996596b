# `access remove` hid that it had not deleted the user

Found by the customer's list. After `access remove` and `access confirm`, a client that "has no rights" still administered the cluster.

The user was deleted while the grants were being confirmed, and "saved, but not confirmed" hid the deletion's error, which came from
[a format that had fallen](format-fell.md). The command also printed "no rights" from the grants alone.

Now both changes are saved before any node is asked to confirm, and the commands show a client's roles. That costs them one more request.
The test is `remove_leaves_user_and_says_saved`. The format's fix removes its trigger, so no test shows the new order by itself.
