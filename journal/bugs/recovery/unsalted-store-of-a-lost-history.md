# An unsalted store of a lost history played on while the checksum layer was off

Found by the customer's list, from reading. `a_lost_store_is_not_put_in_a_backup_during_an_upgrade_without_the_checksum_layer` shows it. `a_lost_store_that_never_leads_is_replaced_while_the_checksum_layer_is_off` covers a store that only serves.

## Cause
Before format 3 a store has only a position. If most disks go back and the log passes that position again, the one store that did not go back fits the log by every sign that it has.
Only a comparison of rows can tell, and the operator has switched that off. By reading, its wrong rows outlast the upgrade, until the layer is switched on.

## Fix
The switch no longer holds for an unsalted store. A replica that loads one has the rows compared once, a second later, and rebuilds if a majority differs.
They are compared too before such a store is shipped, or given to another replica.

## Cost
With the layer off, each restart before format 3 has the shard's replicas read their stores once. As with the layer on, a lost store serves until it is found out.

## Options not taken

| option | verdict |
| --- | --- |
| Take no snapshot of an unsalted store for a backup while the layer is off. | The store still serves, and is shipped once its log is salted. |
| An unsalted store does not serve while the layer is off. | Every upgrade of such a cluster becomes an outage, and the old build's nodes serve that store all the same. |
| Compare the rows once as a log is salted, in spite of the switch. | It does nothing for the time before. |
