"""A contact who was blocked or deleted on one device must get no update from a first move on another, after the death of the old relay."""
from moves_testbed import Device, Network, Witness, require_condition, run_test


def test_excluded_contacts_get_no_update(binary: str, is_control: bool) -> tuple[bool, str, str]:
    with Network(binary, 6) as network:
        alice, blocked, deleted, other = Device(network, "alice", 1), Witness(network, 3), Witness(network, 3), Witness(network, 3)
        alice.import_vcards(blocked.export_vcard(), deleted.export_vcard(), other.export_vcard())
        sibling = alice.link_device("sibling")
        sibling.call("sync")
        alice.call("contact", "block", blocked.fingerprint)
        alice.call("contact", "delete", deleted.fingerprint)
        alice.call("sync")
        network.sleep_minutes(2)
        if is_control:
            sibling.call("sync")
        network.get_relay(1).kill()
        sibling.call("move", "relay2.test", "--retire-locator")
        require_condition(network.wait_minutes_until(other.fetch_updates, 30), "the third contact has no update after 30 minutes")
        network.sleep_minutes(2)
        counts = {"blocked": len(blocked.fetch_updates()), "deleted": len(deleted.fetch_updates())}
        return not any(counts.values()), "0 updates for each", str(counts)


if __name__ == "__main__":
    run_test(test_excluded_contacts_get_no_update)
