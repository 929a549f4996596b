# Gateways for etcd's clients
