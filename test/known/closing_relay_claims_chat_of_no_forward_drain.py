"""Chat that a closing relay stored for a --no-forward address must be sent again after that relay stops."""
import time

from moves_testbed import Device, Network, exchange_vcards, require_condition, run_test


def test_chat_is_sent_again(binary: str, is_control: bool) -> tuple[bool, str, str]:
    with Network(binary, 5) as network:
        alice, bob, closing = Device(network, "alice", 3), Device(network, "bob", 1), network.get_relay(1)
        exchange_vcards(alice, bob)
        if not is_control:
            closing.run_operator_command("shutdown", "--date", time.strftime("%Y-%m-%d", time.gmtime(network.get_protocol_time() + 3 * 86400)))
        new_address = bob.call("move", "relay2.test", "--no-forward")["address"]
        alice.call("send", bob.fingerprint, "during the hold")
        alice.start_daemon()
        require_condition(network.wait_minutes_until(lambda: alice.get_contact(bob)["addresses"] == [new_address], 30), "Alice has no update")
        network.sleep_minutes(15)
        closing.stop()

        def has_message() -> bool:
            network.sleep_minutes(3)
            bob.run_command("sync")
            return "during the hold" in str(bob.call("inbox"))

        is_received = network.wait_minutes_until(has_message, 40)
        return is_received, "that Bob gets the message", f"is_received={is_received}; Alice has {alice.call('history', bob.fingerprint)}"


if __name__ == "__main__":
    run_test(test_chat_is_sent_again)
