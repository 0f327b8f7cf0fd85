#!/usr/bin/env python3
"""Runs the scripts in expected-failures.txt, each of which shows a known issue on real processes.

A script exits 1 while its bug is there, 0 once it is fixed, and 2 if its set-up failed.
"""
import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
STRICT_VARIABLE = "VOSTOK_STRICT_KNOWN_ISSUES"
TIMEOUT_SECONDS = 600


def list_scripts() -> list[Path]:
    lines = (DIRECTORY / "expected-failures.txt").read_text().splitlines()
    return [DIRECTORY / line for line in lines if line and not line.startswith("#")]


def run_script(script: Path, binary: Path) -> bool:
    """Print the outcome, and return whether the script showed its bug."""
    # SIGINT lets the script stop its relays.
    command = ["timeout", "--signal=INT", "--kill-after=20", str(TIMEOUT_SECONDS), sys.executable, "-B", str(script), str(binary)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    # Python also exits with 1 for an exception.
    has_shown_bug = result.returncode == 1 and "Traceback" not in result.stderr
    outcome = "expected failure" if has_shown_bug else "UNEXPECTED PASS" if result.returncode == 0 else "SET-UP FAILED"
    last_line = (result.stdout.strip() or result.stderr.strip() or "no output").splitlines()[-1]
    print(f"{outcome}: {script.name}: {last_line[:200]}", flush=True)
    return has_shown_bug


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"With {STRICT_VARIABLE} set, any other outcome exits with 1.")
    parser.add_argument("binary", type=Path)
    binary = parser.parse_args().binary.resolve()
    scripts = list_scripts()
    for path in [binary, *scripts]:
        if not path.is_file():
            parser.error(f"{path} does not exist")
    with ThreadPoolExecutor(max((os.cpu_count() or 1) // 3, 1)) as pool:
        shown_count = sum(pool.map(lambda script: run_script(script, binary), scripts))
    print(f"{shown_count} of {len(scripts)} scripts failed as expected")
    return int(shown_count < len(scripts) and bool(os.environ.get(STRICT_VARIABLE)))


if __name__ == "__main__":
    sys.exit(main())
