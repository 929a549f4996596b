//! Log storage on a simulated disk. `SEEDS=10000` runs the seeded tests for longer.

mod crashes;
mod damage;
mod lineage;
mod model;
mod reads;
mod rig;
mod space;
