"""Delta Chat discards a contact's update that a drain has signed as noreply@, while the drain counts it as forwarded.

The author's new domain withdraws its DKIM key between the update's arrival and its forward. --control keeps the key.
"""
import time

from connectors_testbed import DeltaChat, poll_until, run_main, start_network, wait_until

OLD_ADDRESS, NEW_ADDRESS, ADDED_ADDRESS = "reader@relay2.test", "reader@relay3.test", "author@relay4.test"


def check_update(binary: str, is_control: bool) -> tuple[str, str]:
    with start_network(binary, 4) as network:
        author, reader = DeltaChat(network, "author@relay1.test"), DeltaChat(network, OLD_ADDRESS)
        contact_id = reader.import_vcard(author.export_vcard())
        author.send_text(author.create_chat(reader.export_vcard()), "hello")
        wait_until(lambda: "hello" in reader.list_texts(), "the first message")
        reader.add_transport(NEW_ADDRESS)
        reader.call("stop_io")
        network.stop_relay("relay3.test")
        stored = set(network.fetch_mailbox(OLD_ADDRESS))
        author.add_transport(ADDED_ADDRESS)
        wait_until(lambda: set(network.fetch_mailbox(OLD_ADDRESS)) - stored, "the author's update")
        author.call("stop_io")
        network.stop_relays()
        if not is_control:
            network.config["txt_records"] = {name: text for name, text in network.config["txt_records"].items() if not name.endswith(".relay4.test")}
            network.save_config()
        network.start_relay("relay2.test")
        network.start_relay("relay3.test")
        network.run_relay_command("relay2.test", "forward", OLD_ADDRESS, NEW_ADDRESS)
        time.sleep(4)
        print(network.run_relay_command("relay2.test", "account", "show", OLD_ADDRESS).splitlines()[-1])
        network.stop_relay("relay2.test")
        reader.call("start_io")
        is_applied = poll_until(lambda: ADDED_ADDRESS in reader.call("get_contact_encryption_info", contact_id), 15)
        return "the new list", "the new list" if is_applied else "the old list"


if __name__ == "__main__":
    run_main(check_update)
