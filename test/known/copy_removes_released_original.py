"""A device of dcdf494 must keep working after this release has synced an outdated copy of its profile."""
import os
import shutil

from client_testbed import Device, create_user, run_check, start_network, sync_devices


def check_original(binary: str, is_control: bool) -> tuple[object, object]:
    with start_network(binary) as network:
        alice, bob = create_user(network, "Alice", binary=os.environ["VOSTOK_DCDF494_BINARY"]), create_user(network, "Bob")
        bob.import_contacts(alice)
        copy = Device(network, "copy")
        shutil.copytree(alice.profile_directory, copy.profile_directory)
        bob.call("send", "Alice", "hello")
        sync_devices(alice, round_count=4)
        if not is_control:
            copy.call("sync")
        return ["", ""], [alice.run_command("sync").stderr.strip() for _ in range(2)]


run_check(check_original)
