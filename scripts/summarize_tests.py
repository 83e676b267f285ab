"""Reads `go test -json`. Prints each package's result, the slow tests, and the output of failed and skipped ones."""

import json
import sys
from collections import defaultdict

SLOW_SECONDS = 90  # half of testcluster.Timeout


def main() -> None:
    outputs: defaultdict[tuple[str, str], list[str]] = defaultdict(list)
    for event in map(json.loads, sys.stdin):
        key = event.get("Package", ""), event.get("Test", "")
        if "Test" not in event:
            print(event.get("Output", ""), end="", flush=True)
        elif event["Action"] == "output":
            outputs[key].append(event["Output"])
        elif event["Action"] == "pass":
            # A race report belongs to the test that printed last, which may still pass.
            output = outputs.pop(key, [])
            if any("WARNING: DATA RACE" in line for line in output):
                sys.stdout.writelines(output)
            if event.get("Elapsed", 0) > SLOW_SECONDS:
                print("SLOW", *key, f"{event['Elapsed']:.0f} s", flush=True)
        elif event["Action"] in ("fail", "skip"):
            sys.stdout.writelines(outputs.pop(key, []))
    for unfinished in outputs.values():  # a panic or a timeout ended these tests
        sys.stdout.writelines(unfinished)


if __name__ == "__main__":
    main()
