"""The voter page's device, in a Node.js process, behind the interface of a LocalVoter."""

import subprocess
from base64 import b64decode
from contextlib import contextmanager
from pathlib import Path

import msgspec
import pytest

from ruvera.election.credentials import format_code
from ruvera.errors import VerificationError
from ruvera.page.site import pin_manifest
from ruvera.protocol.device_step import Step
from ruvera.protocol.outcome import build_result
from ruvera.serialization import encode
from tests.support.clusters import LocalVoter

WEB_DIRECTORY = Path(__file__).parents[2] / "web"


@contextmanager
def start_device_process(output_directory):
    """Bundle and start web/tests/support/device-process.ts."""
    esbuild, bundle = WEB_DIRECTORY / "node_modules/.bin/esbuild", output_directory / "device.mjs"
    if not esbuild.exists():
        pytest.skip("web/node_modules is missing; run `npm ci` in web/")
    source = WEB_DIRECTORY / "tests/support/device-process.ts"
    options = ["--bundle", "--platform=node", "--format=esm", "--log-level=warning"]
    subprocess.run([esbuild, source, *options, f"--outfile={bundle}"], check=True)
    with subprocess.Popen(["node", bundle], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        yield child


class TypeScriptVoter(LocalVoter):
    def __init__(self, process, ledger, voter_index):
        super().__init__(ledger, voter_index)
        self._process = process
        self._call_device(
            manifest=pin_manifest(ledger.manifest, [""] * ledger.manifest.server_count),
            electionKey=ledger.state.election_key.encode(),
            code=format_code(ledger.election.credentials[voter_index]),
        )

    def cast_ballot(self, choice):
        self._call_device(choice=choice)

    def replace_join_after_reload(self):
        self._call_device(reloadedState=self.state)

    def deliver_frame(self, frame):
        self.traffic.append(frame)
        return self._call_device(frame=encode(frame))

    def _call_device(self, **request):
        self._process.stdin.write(msgspec.json.encode({"id": str(id(self)), **request}) + b"\n")
        self._process.stdin.flush()
        response = msgspec.json.decode(self._process.stdout.readline())
        if "error" in response:
            raise VerificationError(response["error"])
        state, frame = (b64decode(response.get(name) or "") for name in ("state", "frame"))
        result = build_result(response["reason"]) if "reason" in response else None
        return self.apply_step(Step(state, (frame,) if frame else (), result))
