# A profile-guided build, unfinished

*2027-01-10.* 68b675ce has `scripts/build-guided`. **It never ran to its end, so there are no figures**, and it is not in the tree.

It builds a program that counts, trains that on workloads other than the benchmarks', and builds again. Both builds link the plain build's RocksDB.

- Nodes leave by `_exit`, and the referee kills some, so none would write its counts. The script uses LLVM's continuous mode, `%c`, which needs `-runtime-counter-relocation` and no change to the program.
- The counting build and all of the training ran. But `llvm-profdata` called every file truncated, since that mode writes no profile of values.
- `-Cllvm-args=-disable-vp` in both builds mends that for a program of a few lines that aborts. The script has it, untried on Stratum. It gives up the promotion of indirect calls.
- `llvm-profdata` must be of the compiler's own version of LLVM.
