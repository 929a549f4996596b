# Stores beyond memory

Code: `replica/store/src/rocks/{indexes,throttle,engine}.rs`, `replica/store/src/buffered/credit.rs`, `replica/services/src/flush_timing.rs`, `stratum/node/src/store_memory.rs`.
