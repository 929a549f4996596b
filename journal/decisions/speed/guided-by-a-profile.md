Replaced by [a profile-guided build](a-profile-guided-build.md).

# Guiding the release build by a profile

*2027-01-08.* **Not yet in use.** 0e239fbb has the training script, the wrapper and a profile of 676 KB.
An earlier experiment gained 13%.

## The options
| option | verdict |
| --- | --- |
| Train during `make build` | It doubles the build, needs a cluster, and leaves a plain `cargo build --release` without it. |
| Commit a profile, and name it in `rustflags` | Rustc runs in each dependency's own folder, so it needs an absolute path, which differs between checkouts. |
| A wrapper for the workspace's crates only | As we recall Cargo, that wrapper's path goes into the symbols' hashes, so no other checkout would match. Not tried. |
| **Commit a profile, and have a `rustc-wrapper` add its path** | Built. Symbols had the same hashes in different checkouts of one `Cargo.lock`. |

The profile is merged sparsely, so that code which never ran is not taken for cold. Any change of compiler or dependencies makes it stale, in silence.

## What went wrong
- A trial of four builds at once, two with fat LTO and one unit of code generation, had not ended after 22 minutes on 32 cores, and gave no figure.
- The counting build is slow. At 120,000 of `kestrel.json` on a busy machine it collapsed, so its profile was of overload. At 60,000 it keeps up. Training takes about 2 minutes after the build.

## A first timing, which shows nothing
151918b8 builds with that wrapper and profile in 4 minutes, with no warning. The profile is of slightly older code. Each ran `kestrel.json` in turn, with 300,000 rows, at 400,000 for 8 s.

| run | plain: cores; CPU-seconds that the host withheld | guided |
| --- | --- | --- |
| 1 | 8.01; 0.1 | 7.47; 0.1 |
| 2 | 7.14; 0.1 | 9.93; 108 |
| 3 | 9.15; 140 | 8.62; 143 |

Every answer was right. The one clean guided run lies between the two clean plain ones. Train on an idle machine, and time that very code, before deciding.
