# A miscompiled flag silenced nodes

Under a plain load, nodes fell silent one after another within seconds, with no panic and no blocked thread. It spoiled three benchmarks and [a run on 400 servers](../../runs/where-the-time-goes-on-400-servers.md).
It was never released, and lost nothing: a silent node answers nobody.

## Cause
Rust 1.95.0 compiles this wrongly. With `rustc -O` it prints `true`, and with `-C incremental` too, `false`.

```rust
pub struct Q { since: Option<std::time::Instant>, running: bool }
impl Q { fn begin(&mut self) -> bool { let w = self.since.take().is_some(); self.running |= w; w } }
#[inline(never)] fn run(q: &mut Q) { std::hint::black_box(q); }
#[inline(never)] pub fn f(q: &mut Q) { if q.begin() { run(q); } std::hint::black_box(q); }
fn main() { let mut q = std::hint::black_box(Q { since: None, running: false }); f(&mut q); println!("{}", q.running); }
```

Once `begin` is inlined, the MIR pass `SimplifyComparisonIntegral` branches on the discriminant, and deletes the comparison that `|=` still reads. Without that pass the program is right.
`Queues::begin_control` had this shape. [A sync's thread called it](../../decisions/speed/the-write-round.md), and when no control task was waiting, it marked them as running for ever.
Its other callers were compiled rightly, in 97c10ed1 too, as their machine code shows.

## How it was found
| step | what it showed |
| --- | --- |
| Wrong guess: idle cores, or another processor. All our own runs passed, and all on other machines failed. | Ours were incremental builds, which do not inline MIR. The others were plain. |
| Wrong guesses: a full disk, a lost timer, two locks taken in turn. Two of us read the loops and found nothing. | The source was right. |
| d5547d99 prints the loops' state, and switches off each new piece. | The flag was set, with no thread behind it. Only without the sync thread's part did the nodes go on. |
| The machine code of that function | an unconditional store of 1 |

We should have tried the plain build on our own machine first. It hung there at once.

## Fix
The flag is set in a branch. The sync's thread also no longer runs control tasks: that was taken out before the cause was known. It saved about 7% of a quiet shard's CPU, and may come back.

**Test what ships.** An incremental build cannot show this. CI builds the plain one.

## Other places
We emitted the optimised MIR of the program's 24 crates, and looked for a `bool` that is read and never set. That finds the example above, and nothing in the program.
The libraries were not searched, and no test guards against a new such place.

## The pass is now off
The customer's list asked for every build to be safe from this, libraries included, and found that 1.96.0 has the bug too.

| option | why, or why not |
| --- | --- |
| Pin another compiler | No stable release that we could get compiles the example rightly, and the project needs 1.95. |
| Search the libraries' MIR | It would have to be repeated at each change of a dependency, and finds only the shapes that we thought of. |
| `opt-level = 1`, or an incremental build | Those only stop the inlining that exposes this one shape, and cost speed. |
| **`-Zmir-enable-passes=-SimplifyComparisonIntegral` for every crate** | It removes the cause. It takes `RUSTC_BOOTSTRAP=1`, which `.cargo/config.toml` sets. |

Cargo drops that file's flags if `RUSTFLAGS` is set, and `cargo install --git` never reads it. Our own `scripts/build-guided`, which makes the releases, set `RUSTFLAGS`, and would have lost the flag in silence.
So `stratum/node/build.rs` compiles and runs the example with the build's passes, and stops the build if it is wrong. That tests the compiler and not its version, so a mended one needs no flag.
`stratum/node/tests/compiler.rs` runs the same example as a test. It fails without the flag.

What it costs: `cargo install --git` and an outside workspace need two variables. The standard library comes compiled, so only its generic and inlined code is built anew, from MIR that has been through the pass. We did not search that.
A program that uses only the Rust client is not stopped, since that would force an unstable option on every user of a small library.
