"""A sender to a removed address must get the list from a device that learns of the move and of the message on day 32."""
from moves_testbed import Device, Network, Witness, require_condition, run_test


def test_sender_gets_list(binary: str, is_control: bool) -> tuple[bool, str, str]:
    with Network(binary, 4) as network:
        alice, bob, witness = Device(network, "alice", 1), Device(network, "bob", 3), Witness(network, 4)
        alice.import_vcards(witness.export_vcard())
        bob.import_vcards(alice.export_vcard())
        sibling = alice.link_device("sibling")
        new_address = alice.call("move", "relay2.test", "--now")["address"]
        require_condition(network.wait_minutes_until(witness.fetch_updates, 30), "the existing contact has no update after 30 minutes")
        network.advance_days(1)
        alice.call("sync")
        if is_control:
            sibling.call("sync")
        bob.call("send", alice.fingerprint, "Hello")
        network.sleep_minutes(2)
        network.advance_days(30)
        for _ in range(7):
            sibling.call("sync")
            network.sleep_minutes(5)
            bob.call("sync")
            if new_address in (addresses := bob.get_contact(alice)["addresses"]):
                break
        require_condition("Hello" in str(sibling.call("inbox")), "the sibling lacks Bob's message")
        status = sibling.get_status()
        return new_address in addresses, f"{new_address} in Bob's contact", f"{addresses}, with state {status['state']} and contacts {status['contacts']}"


if __name__ == "__main__":
    run_test(test_sender_gets_list)
