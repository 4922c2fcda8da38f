"""Helpers that audit/test_signatures.py shares with other tests."""

import subprocess


def run_openssl(*arguments):
    subprocess.run(["openssl", *map(str, arguments)], check=True, capture_output=True)


def create_key_pair(directory, name, algorithm="ed25519"):
    private_path, public_path = directory / f"{name}.key", directory / f"{name}.pub"
    run_openssl("genpkey", "-algorithm", algorithm, "-out", private_path)
    run_openssl("pkey", "-in", private_path, "-pubout", "-out", public_path)
    return private_path, public_path
