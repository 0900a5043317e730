"""Runs the commands and probes of the rendered charts as local processes, without Kubernetes."""

import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl
import pytest
import yaml

from tests.support.cli.operator_guide import find_free_port_pair
from tests.support.tables.servers import find_program, run_server

CHART_DIRECTORY = Path(__file__).parents[2] / "deploy" / "helm"
BANK_CONFIG = '[input]\naccounts = "/input/accounts.csv"\ntransfers = "/input/transfers.csv"\n'


def run_command(*command, **arguments):
    result = subprocess.run(command, capture_output=True, text=True, **arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


class Pod:
    """The pod of a chart. Each volume is the subdirectory of `directory` with its name."""

    def __init__(self, chart, directory, **values):
        values |= {"image": "fedspectra", "kitSecret": "kit", "listenHost": "127.0.0.1"}
        command = [find_program("helm", "kubernetes-helm"), "template", "--values", "-"]
        text = run_command(*command, CHART_DIRECTORY / chart, input=json.dumps(values))
        resources = {each["kind"]: each for each in yaml.safe_load_all(text)}
        workload = resources["StatefulSet"]["spec"]
        self.directory, self.specification = directory, workload["template"]["spec"]
        self.files = resources.get("ConfigMap", {}).get("data", {})
        claims = [claim["metadata"] for claim in workload["volumeClaimTemplates"]]
        for volume in claims + self.specification["volumes"]:
            (directory / volume["name"]).mkdir(parents=True)

    def fill_volume(self, name, source_directory):
        for path in filter(Path.is_file, source_directory.iterdir()):
            shutil.copy(path, self.directory / name)

    def map_paths(self, text, *containers):
        mounts = {m["mountPath"]: m["name"] for each in containers for m in each["volumeMounts"]}
        pattern = rf"(?<![\w/])({'|'.join(mounts)})(?=/)"
        return re.sub(pattern, lambda match: str(self.directory / mounts[match[1]]), text)

    def build_command(self, container):
        return [self.map_paths(argument, container) for argument in container["command"]]

    def start_containers(self, stack, probe_name):
        """Start the containers in order, and wait until the named probe of each passes."""
        containers = self.specification["containers"]
        for name, text in self.files.items():
            (self.directory / "config" / name).write_text(self.map_paths(text, *containers))
        for container in self.specification["initContainers"]:
            run_command(*self.build_command(container))
        for container in containers:
            probe = partial(self.send_probe, container, probe_name)
            log_path = self.directory / f"{container['name']}.log"
            stack.enter_context(run_server(self.build_command(container), log_path, probe))

    def send_probe(self, container, probe_name):
        probe = {"scheme": "http"} | container[probe_name]["httpGet"]
        context = ssl.create_default_context(cafile=self.directory / "kit-secret/authority.pem")
        url = "{scheme}://127.0.0.1:{port}{path}".format(**probe)
        try:
            urllib.request.urlopen(url, timeout=30, context=context).close()
        except urllib.error.HTTPError as error:
            error.close()
            raise


def write_tables(directory):
    random = np.random.default_rng(0)
    accounts = {"account_id": range(500), "balance": random.random(500)}
    accounts["label"] = random.integers(2, size=500)
    pl.DataFrame(accounts).write_csv(directory / "accounts.csv")
    transfers = {name: random.integers(500, size=5000) for name in ("src", "dst")}
    pl.DataFrame(transfers).write_csv(directory / "transfers.csv")


def test_rendered_pods_form_a_consortium(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    monkeypatch.chdir(tmp_path)
    ports = {name: find_free_port_pair() for name in ("east", "west", "north")}
    *probe_ports, metrics_port, serving_port = (find_free_port_pair() for _ in range(5))
    Path("policy.toml").write_text('[model]\nfeature_names = ["balance"]\n')
    addresses = [f"--replica={name}=127.0.0.1:{port}" for name, port in ports.items()]
    run_command("fedspectra", "init", "kits", "--policy=policy.toml", *addresses)
    replicas = []
    for (name, port), probe_port in zip(ports.items(), probe_ports, strict=True):
        replicas.append(Pod("replica", tmp_path / name, port=port, probePort=probe_port))
        replicas[-1].fill_volume("kit-secret", Path("kits/replicas", name))
    east, west, north = replicas
    values = {"metricsPort": metrics_port, "serving": {"secret": "tls", "port": serving_port}}
    bank = Pod("bank", tmp_path / "bank", config=BANK_CONFIG, inputClaim="export", **values)
    write_tables(bank.directory / "input")
    (bank.directory / "serving/token").write_text("0123456789abcdef" * 4)
    shutil.copy("kits/replicas/east/certificate.pem", bank.directory / "serving/tls.crt")
    shutil.copy("kits/replicas/east/private.key", bank.directory / "serving/tls.key")

    with ExitStack() as stack:
        east.start_containers(stack, "startupProbe")
        with pytest.raises(urllib.error.HTTPError, match="503"):
            east.send_probe(east.specification["containers"][0], "readinessProbe")
        west.start_containers(stack, "livenessProbe")
        with ExitStack() as first_run:
            north.start_containers(first_run, "readinessProbe")
        # A restart copies only the files that have changed in the Secret.
        renewed_path = north.directory / "kit/current/certificate.pem"
        run_command("fedspectra", "renew", "kits/operator", renewed_path)
        renewed = renewed_path.read_bytes()
        with (key_path := north.directory / "kit-secret/private.key").open("a") as file:
            file.write("\n")
        north.start_containers(stack, "readinessProbe")
        assert renewed_path.read_bytes() == renewed
        assert renewed_path.with_name("private.key").read_bytes() == key_path.read_bytes()

        run_command("fedspectra", "request-certificate", "request")
        arguments = ["request/request.pem", "--account-count=500", "--output=enrollment"]
        run_command("fedspectra", "enroll", "kits/operator", "alpine", *arguments)
        bank.fill_volume("kit-secret", Path("request"))
        bank.fill_volume("kit-secret", Path("enrollment"))
        assert [each["name"] for each in bank.specification["containers"]] == ["client", "serve"]
        bank.start_containers(stack, "readinessProbe")
