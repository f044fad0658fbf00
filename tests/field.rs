//! A station on a computer that is set up as real ones are.

mod common;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::Command;

use common::fleet::{await_log, play_through, start_fleet};
use common::process::Process;
use common::{Scratch, json, printed, run};
use quiet_mesh_station::SCRATCH_VARIABLE;
use quiet_mesh_testing::{eventually, wait_until};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Starts the station in `folder` after the shell has run `setup`.
fn start(dir: &Scratch, setup: &str, folder: &str) -> Process {
    let line = format!("{setup} && exec \"$0\" station {folder} --channel air --debuggable");
    let mut shell = Command::new("sh");
    shell.args(["-c", &line, env!("CARGO_BIN_EXE_quiet-mesh")]);
    let log = File::create(dir.join("own.log")).unwrap();
    Process(shell.current_dir(&**dir).stderr(log).spawn().unwrap())
}

#[test]
fn a_station_does_not_start_with_any_part_in_memory() {
    let dir = &Scratch::new();
    drop(start_fleet(dir));
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let by_default = &format!("unset {SCRATCH_VARIABLE}");
    let parts = ["0/identity", "1/state", "2/state/store.redb", "3"];
    for (id, part) in parts.into_iter().enumerate() {
        let (from, to) = (
            dir.join(format!("fleet/station-{part}")),
            memory.path().join(id.to_string()),
        );
        assert!(
            Command::new("mv")
                .args([&from, &to])
                .status()
                .unwrap()
                .success()
        );
        symlink(&to, from).unwrap();
        let mut station = start(dir, by_default, &format!("fleet/station-{id}"));
        let socket = format!("status fleet/station-{id}");
        let end = eventually(|| {
            assert!(
                !run(dir, &socket).status.success(),
                "it runs with {part} in memory"
            );
            station.0.try_wait().unwrap()
        });
        assert!(end.code() == Some(2) && dir.read("own.log").contains("a reboot would lose"));
    }
    let allow = format!("export {SCRATCH_VARIABLE}={}", memory.path().display());
    let _tried_out = start(dir, &allow, "fleet/station-3");
    wait_until(|| run(dir, "status fleet/station-3").status.success());
}

#[test]
fn clients_leave_the_store_its_descriptors() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .unwrap();
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    drop(processes.remove(0));
    let station = start(dir, "ulimit -n 200", "fleet/station-0");
    printed(dir, "submit fleet/station-0 --add 5 --timeout 120");
    let dial = || UnixStream::connect(dir.join("fleet/station-0/api.sock")).unwrap();
    let mut waiting = Vec::from_iter((0..120).map(|_| dial()));
    for stream in &mut waiting {
        // It may have had to make way already.
        let _ = stream.write_all(b"GET /v1/runs/999?wait=600 HTTP/1.1\r\nHost: s\r\n\r\n");
    }
    let _idle = Vec::from_iter((0..300).map(|_| dial()));
    // This one is answered after the station has taken all the others.
    let mut last = dial();
    last.write_all(b"GET /v1/status HTTP/1.1\r\nHost: s\r\n\r\n")
        .unwrap();
    last.set_read_timeout(Some(quiet_mesh_testing::LONG))
        .unwrap();
    last.read_exact(&mut [0]).unwrap();
    let open = fs::read_dir(format!("/proc/{}/fd", station.0.id()))
        .unwrap()
        .count();
    assert!(open <= 150, "{open} descriptors are open");
    assert_eq!(play_through(dir, 2)["result"]["sum"], 5);
}

#[test]
fn the_log_has_the_alarms_of_the_start_and_those_that_nobody_asks_for() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 0);
    drop(processes.remove(0));
    fs::remove_dir_all(dir.join("fleet/station-0/state")).unwrap();
    let _station = start(dir, "export QUIET_MESH_LOG=error", "fleet/station-0");
    await_log(dir, "own.log", "was missing when the station started");
    fs::remove_file(dir.join("fleet/station-2/identity/epoch-0/station.json")).unwrap();
    await_log(dir, "2.log", "station.json is missing");
}

#[test]
fn commands_wait_for_a_station_that_is_down_but_not_for_a_wrong_folder() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 0);
    drop(processes.remove(0));
    let lines = [
        "submit fleet/station-0 --add 5 --timeout 120",
        "submit fleet/station-0/api.sock --add 5 --timeout 120",
        "result fleet/station-0 --run 0 --wait",
        "order fleet/station-0 home --timeout 120",
    ];
    let clients = lines.map(|line| {
        let client = Process::start(dir, line, "client.log");
        wait_until(|| !dir.read("client.log").is_empty());
        assert!(dir.read("client.log").contains("cannot reach"), "{line}");
        fs::remove_file(dir.join("client.log")).unwrap();
        client
    });
    dir.refuses(
        "submit fleet/station-0 --add 1 --timeout 0",
        "no station is running",
    );
    dir.refuses("submit fleet --add 1 --wait", "holds a whole fleet");
    dir.refuses("result nowhere --wait", "cannot open the folder");
    let _station = Process::station(dir, 0);
    // This fleet carries no orders, which only its station can say.
    let ends = clients.map(|mut it| it.0.wait().unwrap().code().unwrap());
    assert_eq!(ends, [0, 0, 0, 2]);
    assert_eq!(json(dir, "status fleet/station-0")["input"][0]["value"], 10);
}

#[test]
fn a_station_locks_its_memory_if_it_may() {
    let dir = &Scratch::new();
    let processes = start_fleet(dir);
    play_through(dir, 0);
    let status = procfs::process::Process::myself()
        .unwrap()
        .status()
        .unwrap();
    let has_cap_ipc_lock = status.capeff >> 14 & 1 == 1
        && fs::read_to_string("/proc/self/uid_map")
            .unwrap()
            .contains("4294967295");
    let may_lock = has_cap_ipc_lock
        || getrlimit(Resource::Memlock)
            .maximum
            .is_none_or(|it| it >= 4 << 30);
    // The kernel's own few pages cannot be locked.
    let is_locked = processes[0].memory("VmLck") + 1024 > processes[0].memory("VmSize");
    assert_eq!(is_locked, may_lock);
}

#[test]
fn with_an_ordinary_user_s_limit_it_locks_all_that_has_a_key() {
    if getrlimit(Resource::Memlock)
        .maximum
        .is_some_and(|it| it < 8 << 20)
    {
        return eprintln!("this machine gives less than the usual limit");
    }
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    let mut mappings_under = |kib: u32, run: u64| {
        drop(processes.remove(0));
        let mut program = Command::new("sh");
        program.args([
            "-c",
            &format!("ulimit -l {kib} && exec \"$0\" \"$@\""),
            env!("CARGO_BIN_EXE_quiet-mesh"),
        ]);
        without_privilege_to_lock(&mut program);
        processes.insert(0, Process::station_as(program, dir, 0));
        play_through(dir, run);
        // The file begins with the run, and then the schedule's key. It follows the memory within moments.
        eventually(|| {
            let file = fs::read(dir.join("fleet/station-0/identity/epoch-0/keys")).unwrap();
            Some(mappings_with(&file[4..20], processes[0].0.id())).filter(|it| *it != [0, 0])
        })
    };
    let [locked, loose] = mappings_under(8 << 10, 0);
    assert!(locked > 0 && loose == 0, "{locked} and {loose}");
    assert_eq!(mappings_under(0, 1)[0], 0, "the control");
}

#[allow(unsafe_code)]
fn without_privilege_to_lock(program: &mut Command) {
    const CAP_IPC_LOCK: libc::c_ulong = 14;
    // SAFETY: the call neither allocates nor takes a lock. It fails only for a user who has no such privilege.
    let drop_it = || {
        unsafe { libc::prctl(libc::PR_CAPBSET_DROP, CAP_IPC_LOCK) };
        Ok(())
    };
    unsafe { std::os::unix::process::CommandExt::pre_exec(program, drop_it) };
}

/// How many of a process's mappings have these bytes: of the locked ones, and of the others.
fn mappings_with(bytes: &[u8], pid: u32) -> [usize; 2] {
    use procfs::process::{MMPermissions, Process, VmFlags};
    let (process, mut found) = (Process::new(pid as i32).unwrap(), [0; 2]);
    let memory = process.mem().unwrap();
    for map in
        (process.smaps().unwrap().into_iter()).filter(|it| it.perms.contains(MMPermissions::WRITE))
    {
        let mut content = vec![0; (map.address.1 - map.address.0) as usize];
        if std::os::unix::fs::FileExt::read_exact_at(&memory, &mut content, map.address.0).is_ok()
            && memchr::memmem::find(&content, bytes).is_some()
        {
            found[usize::from(!map.extension.vm_flags.contains(VmFlags::LO))] += 1;
        }
    }
    found
}

#[test]
#[allow(unsafe_code)]
fn a_station_holds_the_secret_memory_that_forbids_hibernation() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 0);
    drop(processes.remove(0));
    let _station = start(dir, "echo $$ >pid", "fleet/station-0");
    wait_until(|| {
        run(dir, "status fleet/station-0 --json")
            .stdout
            .starts_with(b"{")
    });
    let pid = fs::read_to_string(dir.join("pid")).unwrap();
    let mut open = fs::read_dir(format!("/proc/{}/fd", pid.trim()))
        .unwrap()
        .flatten();
    let has_some = open.any(|it| {
        fs::read_link(it.path()).is_ok_and(|it| it.to_string_lossy().contains("secretmem"))
    });
    // SAFETY: the call takes no pointer, and only opens a descriptor.
    let kernel_has_some = unsafe { libc::syscall(libc::SYS_memfd_secret, libc::O_CLOEXEC) } >= 0;
    assert_eq!(has_some, kernel_has_some);
}
