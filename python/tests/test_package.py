"""The package as an application gets it: installed outside the checkout."""

import os
import re
import subprocess
import sys
from pathlib import Path

from local_cluster import get_binary

PROJECT_DIRECTORY = Path(__file__).parents[1]


def test_the_documented_fixture_runs_and_type_checks_with_the_wheel(tmp_path: Path) -> None:
    packages, application = tmp_path / "packages", tmp_path / "application"
    application.mkdir()
    environment = os.environ | {
        "PYTHONPATH": str(packages),
        "PATH": f"{Path(get_binary()).parent}{os.pathsep}{os.environ['PATH']}",
    }

    def run_python(*arguments: str | Path) -> str:
        command = [sys.executable, *arguments]
        result = subprocess.run(
            command, cwd=application, env=environment, capture_output=True, text=True, check=False
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    run_python("-m", "pip", "install", "--no-deps", "--target", packages, PROJECT_DIRECTORY)
    assert run_python("-c", "import bursa; print(bursa.__file__)").startswith(str(packages))
    manual = (PROJECT_DIRECTORY.parent / "docs" / "testing.md").read_text()
    [example] = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    (application / "test_example.py").write_text(example)
    run_python("-m", "mypy", "--strict", "test_example.py")
    assert "1 passed" in run_python("-m", "pytest")
