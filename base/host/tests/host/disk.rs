//! What a disk keeps, and what it may not.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use stratum_host::sim::{Sim, SimMachine};
use stratum_host::{Disk, File, real};

use crate::ms;

fn path(name: &str) -> &Path {
    Path::new(name)
}

/// Boots, and durably makes the file `f` of three sectors of ones.
fn with_ones(machine: &SimMachine) -> Arc<dyn File> {
    let disk = machine.boot().disk();
    disk.replace_whole(path("f"), &[1; 1536]).unwrap();
    disk.open(path("f")).unwrap()
}

fn reboot_and_read(machine: &SimMachine) -> Option<Vec<u8>> {
    machine.boot().disk().read_whole(path("f")).unwrap()
}

fn outcomes<T: Ord>(trial: impl Fn(&Sim, SimMachine) -> T) -> BTreeSet<T> {
    (0..300).map(Sim::new).map(|sim| trial(&sim, sim.machine("n1"))).collect()
}

fn exercise(disk: &dyn Disk) {
    assert_eq!(disk.create(path("a/b/f")).err().unwrap().kind(), ErrorKind::NotFound);
    disk.create_dir(path("a/b")).unwrap();
    let file = disk.create(path("a/b/f")).unwrap();
    file.write_at(4094, b"across").unwrap();
    assert_eq!(file.read_at(4099, &mut [0; 2]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    disk.replace_whole(path("a/g"), b"replaced").unwrap();
    disk.rename(path("a/b/f"), path("a/g")).unwrap();
    assert_eq!(disk.list(path("a")).unwrap(), ["b", "g"]);
    assert_eq!(disk.read_whole(path("a/g")).unwrap().unwrap()[4092..], *b"\0\0across");
    assert_eq!(disk.read_durable(path("a/g"), 4094..4097).unwrap(), b"acr");
    assert_eq!(disk.read_durable(path("a/g"), 4097..100_000).unwrap(), b"oss");
    assert_eq!(disk.read_durable(path("a/g"), 5000..6000).unwrap(), b"");
    disk.remove(path("a/g")).unwrap();
    disk.sync_dir(path("a")).unwrap();
    assert_eq!((disk.read_whole(path("a/g")).unwrap(), file.size().unwrap()), (None, 4100));
    assert_eq!(disk.list(path("")).unwrap(), ["a"]);
}

#[tokio::test]
async fn real_and_simulated_disks_agree() {
    let folder = tempfile::tempdir().unwrap();
    exercise(&*real::host(folder.path(), None).unwrap().disk());
    exercise(&*Sim::new(0).host().disk());
}

#[tokio::test]
async fn a_data_folder_has_one_owner() {
    let folder = tempfile::tempdir().unwrap();
    let first = real::host(folder.path(), None).unwrap();
    let refusal = real::host(folder.path(), None).err().unwrap();
    assert!(refusal.to_string().contains("another process is using"));
    drop(first);
    real::host(folder.path(), None).unwrap();
}

#[test]
fn a_loss_of_power_keeps_any_subset_of_unsynced_sectors() {
    let seen = outcomes(|_, machine| {
        with_ones(&machine).write_at(0, &[2; 1536]).unwrap();
        assert_eq!(reboot_and_read(&machine).unwrap(), [2; 1536], "a kill keeps the page cache");
        machine.lose_power();
        reboot_and_read(&machine)
    });
    assert_eq!(seen.len(), 8);
}

#[test]
fn a_synced_file_may_lose_its_unsynced_name() {
    let seen = outcomes(|_, machine| {
        let file = machine.boot().disk().create(path("f")).unwrap();
        file.write_at(0, &[1]).and_then(|()| file.sync()).unwrap();
        machine.lose_power();
        reboot_and_read(&machine)
    });
    assert_eq!(seen, [None, Some(vec![1])].into());
}

#[test]
fn power_lost_anywhere_inside_replace_whole_leaves_the_old_or_the_new() {
    let seen = outcomes(|sim, machine| {
        with_ones(&machine);
        let host = machine.boot();
        let disk = host.disk();
        machine.lose_power_after_disk_calls(sim.below(5) as u32);
        let replacing = host.unblock(move || disk.replace_whole(path("f"), &[2; 1536]).unwrap());
        assert!(sim.run(sim.host().timeout(ms(100), replacing)).is_err() && !machine.is_up());
        reboot_and_read(&machine).unwrap()
    });
    assert_eq!(seen, [vec![1; 1536], vec![2; 1536]].into());
}

#[test]
fn a_later_sync_does_not_make_up_for_a_failed_one() {
    let seen = outcomes(|_, machine| {
        let file = with_ones(&machine);
        file.write_at(0, &[2]).unwrap();
        machine.set_sync_failing(true);
        file.sync().unwrap_err();
        machine.set_sync_failing(false);
        file.sync().unwrap();
        machine.lose_power();
        reboot_and_read(&machine).unwrap()[0]
    });
    assert_eq!(seen, [1, 2].into());
}

#[test]
fn new_blocks_whose_sync_failed_may_be_written_again_in_vain() {
    let seen = outcomes(|_, machine| {
        let file = with_ones(&machine);
        file.write_at(1536, &[2]).unwrap();
        machine.set_sync_failing(true);
        file.sync().unwrap_err();
        machine.set_sync_failing(false);
        file.write_at(1536, &[3]).and_then(|()| file.sync()).unwrap();
        machine.lose_power();
        reboot_and_read(&machine).unwrap()[1536]
    });
    assert_eq!(seen, [0, 3].into());
}

#[test]
fn a_read_may_fail_once() {
    let machine = Sim::new(0).machine("n1");
    let (file, mut byte) = (with_ones(&machine), [0]);
    machine.fail_reads(1);
    file.read_at(0, &mut byte).unwrap_err();
    file.read_at(0, &mut byte).unwrap();
    assert_eq!(byte, [1]);
}

#[test]
fn disks_fill_rot_go_back_and_are_wiped() {
    let machine = Sim::new(0).machine("n1");
    let file = with_ones(&machine);
    let copy = machine.copy_disk();
    machine.set_disk_full(true);
    assert_eq!(file.write_at(1535, &[7, 7]).unwrap_err().kind(), ErrorKind::StorageFull);
    machine.flip_bit("f", 1534);
    assert_eq!(reboot_and_read(&machine).unwrap()[1533..], [1, 65, 7]);
    file.write_at(0, &[9]).expect_err("its process is dead");
    machine.wipe();
    assert_eq!(reboot_and_read(&machine), None);
    machine.restore_disk(&copy);
    assert_eq!(reboot_and_read(&machine).unwrap(), [1; 1536]);
}
