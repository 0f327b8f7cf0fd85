"""Two users who leave a dead relay that had default settings and knew no other relay must still reach each other."""
from moves_testbed import Device, Network, exchange_vcards, run_test


def test_movers_reach_each_other(binary: str, is_control: bool) -> tuple[bool, str, str]:
    with Network(binary, 6) as network:
        first_relay = network.get_relay(1)
        if not is_control:
            # A relay's public list is its network file, so this equals `relay init` without --known-relay.
            first_relay.stop()
            network.listed_domains[first_relay.domain] = {first_relay.domain}
            first_relay.start()
        alice, bob = Device(network, "alice", 1), Device(network, "bob", 1)
        exchange_vcards(alice, bob)
        record_relays = alice.get_status()["record_relays"]
        first_relay.kill()
        alice_address, bob_address = alice.call("move", "relay2.test")["address"], bob.call("move", "relay3.test")["address"]
        alice.start_daemon()
        bob.start_daemon()

        def count_reached_contacts() -> int:
            return (alice.get_contact(bob)["addresses"] == [bob_address]) + (bob.get_contact(alice)["addresses"] == [alice_address])

        network.wait_minutes_until(lambda: count_reached_contacts() == 2, 45)
        reached_count = count_reached_contacts()
        return reached_count == 2, "that both users have the other's new address within 45 minutes", f"{reached_count} of 2, with record relays {record_relays} at sign-up"


if __name__ == "__main__":
    run_test(test_movers_reach_each_other)
