"""What other users of a rover's machine can read, and what they can keep from working."""

import fcntl
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import HOST, PORT, Camp, until

ROVER = Path("fleet/station-0")
NOBODY = 65534


@contextmanager
def umask(mask: int) -> Iterator[None]:
    before = os.umask(mask)
    try:
        yield
    finally:
        os.umask(before)


def mode(path: Path | str) -> int:
    return Path(path).stat().st_mode & 0o777


def test_files_are_private_in_a_folder_that_the_operator_made(camp: Camp) -> None:
    with umask(0):
        Path("shared").mkdir()
        camp.gateway("--state shared")
        camp.run("simulate mesh --out shared")
    assert {mode(it) for it in Path("shared").iterdir() if it.is_file()} == {0o600}
    assert mode("shared") == 0o777


def test_a_copy_that_kept_no_modes_is_closed_again(camp: Camp) -> None:
    camp.gateway("")
    camp.kill("gateway", "0")
    for it in [ROVER, *ROVER.rglob("*")]:
        it.chmod(0o755)
    camp.stations(0)
    camp.gateway("")
    assert mode(ROVER) == mode(ROVER / "gateway/gateway.redb") == 0o700


def test_a_folder_that_lets_the_group_pass_shows_it_nothing(camp: Camp) -> None:
    camp.kill("0")
    ROVER.chmod(0o710)
    (ROVER / "names.json").chmod(0o644)
    (ROVER / "notes.txt").touch()
    (ROVER / "notes.txt").chmod(0o644)
    camp.stations(0)
    assert [mode(ROVER / it) for it in [".", "names.json", "notes.txt"]] == [0o710, 0o600, 0o644]


def test_no_error_quotes_a_key(camp: Camp) -> None:
    new_key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem"
    camp.run(f"req -x509 {new_key} -subj /CN=camp -out cert.pem", "openssl")
    key = Path("key.pem").read_text()
    Path("flat.pem").write_text(key.replace("\n", " ").strip())
    secret = key.splitlines()[1]
    for options in [
        "--tls-cert cert.pem --tls-key flat.pem",
        "--tls-cert flat.pem --tls-key key.pem",
        f"--mqtt {HOST}:{PORT} --mqtt-ca cert.pem --mqtt-cert cert.pem --mqtt-key flat.pem",
    ]:
        said = camp.run(f"gateway {ROVER} {options}", code=2)
        assert "flat.pem" in said
        assert secret not in said and str(list(secret.encode()))[1:-1] not in said


def test_the_fullest_log_quotes_no_answer(camp: Camp, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("QUIET_MESH_LOG", "trace")
    url = camp.gateway("")
    camp.run("submit fleet/station-1 --add 90210")
    camp.play()
    until(lambda: "90210" in camp.get(f"{url}metrics"))
    camp.processes["gateway"].terminate()
    camp.processes["gateway"].wait()
    assert "90210" not in Path("gateway.log").read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_another_user_needs_the_secret_to_read_the_page(camp: Camp) -> None:
    def get_as_nobody(*words: str) -> str:
        command = ["curl", "--silent", "--noproxy", "*", *words]
        return subprocess.check_output(command, user=NOBODY, cwd="/", text=True)

    url = camp.gateway("") + "metrics"
    assert "quiet_mesh_" in camp.get(url)
    assert "only the gateway's own user" in get_as_nobody(url)
    camp.kill("gateway")
    Path("secret").write_text(secret := "0123456789abcdef")
    url = camp.gateway("--secret-file secret") + "metrics"
    assert "quiet_mesh_" in get_as_nobody(url, "--oauth2-bearer", secret)


def test_the_folder_of_api_admits_the_group_and_may_be_shared(camp: Camp) -> None:
    def start() -> None:
        camp.start("0", f"station {ROVER} --channel air --api run/api")
        until(lambda: camp.run("status run/api", code=None))

    camp.kill("0")
    with umask(0o077):
        start()
    assert [mode(it) for it in ["run", "run/api", "run/api/api.sock"]] == [0o750, 0o750, 0o660]
    camp.processes["0"].terminate()
    camp.processes.pop("0").wait()
    for name in ["sampler.pid", "sampler.toml"]:
        Path("run/api", name).touch()
    assert "no station is running" in camp.run("status run/api", code=2)
    fcntl.flock(folder := os.open("run/api", os.O_RDONLY), fcntl.LOCK_EX)
    start()
    os.close(folder)
