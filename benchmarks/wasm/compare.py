"""Times the kernels as a job and as gcc -O2's code, and checks that their results agree."""

import statistics
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent


def native() -> dict[str, tuple[str, float]]:
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder, "native")
        subprocess.run(["gcc", "-O2", HERE / "native.c", "-o", program, "-lm"], check=True)
        rows = map(str.split, subprocess.check_output([program], text=True).splitlines())
    return {name: (checksum, float(ms)) for name, checksum, ms in rows}


def job_thread_ms(pid: int) -> float:
    """The CPU time of the thread that runs the job."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The compiler's threads come and go.
            if (thread / "comm").read_text() == "job\n":
                return int((thread / "schedstat").read_text().split()[0]) / 1e6
    raise RuntimeError("the job has ended")


def metered() -> dict[str, list[tuple[str, float]]]:
    runs: dict[str, list[tuple[str, float]]] = {}
    command: list[str | Path] = [HERE / "../../quarry", "run", HERE / "job.c"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as job:
        start = 0.0
        for line in job.stderr or ():
            match line.split():
                case ["start"]:
                    start = job_thread_ms(job.pid)
                case [name, checksum]:
                    runs.setdefault(name, []).append((checksum, job_thread_ms(job.pid) - start))
    return runs


def main() -> None:
    runs = metered()
    ratios = []
    print("kernel     gcc ms  first run  best of 5")
    for name, (checksum, ms) in native().items():
        assert all(found == checksum for found, _ in runs[name]), name
        ratios.append(min(time for _, time in runs[name]) / ms)
        print(f"{name:10}{ms:7.0f}{runs[name][0][1] / ms:11.2f}{ratios[-1]:11.2f}")
    print(f"geometric mean {statistics.geometric_mean(ratios):.2f}, worst {max(ratios):.2f}")


if __name__ == "__main__":
    main()
