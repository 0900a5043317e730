"""The etcd member that each replica runs: its client, its supervisor and its safe rejoin."""
