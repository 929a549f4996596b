//! Stands in for the C library's calls on files. RocksDB and the standard library are linked into
//! this program, so their calls come here.
#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::RwLock;
use rustix::io::Errno;

const RTLD_NEXT: isize = -1;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *const c_void;
    fn __errno_location() -> *mut c_int;
}

/// Fails `count` calls, from the one numbered `first`.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub first: u32,
    pub count: u32,
    pub error: Errno,
    pub takes_effect: bool,
}

struct Armed {
    fault: Fault,
    folder: PathBuf,
    calls: AtomicU32,
}

/// Trials run side by side, each in a folder of its own.
static ARMED: RwLock<Vec<Armed>> = RwLock::new(Vec::new());

impl Fault {
    /// Begins to count the calls on files in `folder`, from any thread.
    pub fn arm(self, folder: &Path) {
        ARMED.write().push(Armed { fault: self, folder: folder.to_owned(), calls: 0.into() });
    }
}

/// Ends the fault that was armed within `folder`. Returns how many calls there were.
pub fn disarm(folder: &Path) -> u32 {
    let armed = ARMED.write().extract_if(.., |it| it.folder.starts_with(folder)).next();
    armed.unwrap().calls.into_inner()
}

fn fault_for(file: &Path) -> Option<Fault> {
    let armed = ARMED.read();
    let Armed { fault, calls, .. } = armed.iter().find(|it| file.starts_with(&it.folder))?;
    (calls.fetch_add(1, Relaxed).checked_sub(fault.first)? < fault.count).then_some(*fault)
}

fn descriptor(argument: usize) -> PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{}", argument as c_int)).unwrap_or_default()
}

fn path(argument: usize) -> PathBuf {
    // SAFETY: it is used only for calls that have a C string there.
    OsStr::from_bytes(unsafe { CStr::from_ptr(argument as *const c_char) }.to_bytes()).into()
}

/// Each of these calls takes at most six integers or pointers, which are all passed in registers.
type Call = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize) -> isize;

macro_rules! intercept {
    ($file:ident at $place:literal, $failure:literal: $($name:ident)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
            static REAL: OnceLock<Call> = OnceLock::new();
            let name = concat!(stringify!($name), "\0").as_ptr().cast();
            // SAFETY: the C library has a function of this name, and it gets the caller's arguments.
            unsafe {
                let real = REAL.get_or_init(|| {
                    std::mem::transmute::<*const c_void, Call>(dlsym(RTLD_NEXT, name))
                });
                let Some(fault) = fault_for(&$file([a, b][$place])) else { return real(a, b, c, d, e, f) };
                if fault.takes_effect {
                    let result = real(a, b, c, d, e, f);
                    release(stringify!($name), result);
                }
                *__errno_location() = fault.error.raw_os_error();
            }
            $failure
        }
    )*};
}

/// Closes what a call has opened for a caller who is told that it failed.
unsafe fn release(call: &str, result: isize) {
    unsafe extern "C" {
        fn close(descriptor: c_int) -> c_int;
        fn closedir(folder: isize) -> c_int;
    }
    // SAFETY: nobody else has seen the result.
    unsafe {
        match call {
            "open" | "open64" => _ = close(result as c_int),
            "opendir" if result != 0 => _ = closedir(result),
            _ => {}
        }
    }
}

intercept!(path at 0, -1: open open64 access stat stat64 mkdir rmdir link unlink rename);
intercept!(path at 1, -1: linkat);
intercept!(path at 0, 0: opendir);
intercept!(descriptor at 0, -1: read pread pread64 write pwrite pwrite64 fstat fstat64 sendfile64);
intercept!(descriptor at 0, -1: fsync fdatasync sync_file_range ftruncate ftruncate64 unlinkat);
