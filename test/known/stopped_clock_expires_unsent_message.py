"""Correcting a clock that had stood still for 2 hours must not erase a message written seconds before, under a 1-hour timer."""
from client_testbed import create_user, require, run_check, start_network, sync_devices

OUTAGE_SECONDS = 2 * 3600


def check_message(binary: str, is_control: bool) -> tuple[str, str]:
    with start_network(binary) as network:
        alice, bob = create_user(network, "Alice"), create_user(network, "Bob")
        alice.import_contacts(bob)
        alice.call("timer", "Bob", "1h")
        sync_devices(alice, bob)
        # Time passes while Alice's device is off. Without a hardware clock, it resumes at the time of its shutdown.
        network.stop_relay("relay1.test")
        network.start_relay("relay1.test", network.write_variant(OUTAGE_SECONDS))
        bob.clock_offset_seconds = OUTAGE_SECONDS
        alice.is_offline, alice.clock_offset_seconds = True, OUTAGE_SECONDS if is_control else 0
        require(alice.call("send", "Bob", "new")["state"] == "queued", "the message is not queued")
        alice.is_offline, alice.clock_offset_seconds = False, OUTAGE_SECONDS
        print(sync_devices(alice, bob, round_count=2), end="")
        return "the message on ['Alice', 'Bob']", f"the message on {[user.name for user in (alice, bob) if 'new' in user.list_texts()]}"


run_check(check_message)
