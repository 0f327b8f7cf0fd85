"""Messages of a deleted chat must not return to the deleting device from a sibling that has stored them before the deletion."""
from client_testbed import create_user, require, restore_backup, run_check, run_daily_comparison, start_network, sync_devices


def check_deletion(binary: str, is_control: bool) -> tuple[object, object]:
    with start_network(binary) as network:
        laptop, bob = create_user(network, "Alice"), create_user(network, "Bob")
        laptop.import_contacts(bob)
        laptop.call("send", "Bob", "question")
        backup_path = laptop.write_backup()
        laptop.call("send", "Bob", "after the backup")
        sync_devices(laptop)
        phone = restore_backup(network, "phone", backup_path, "--keep-original")
        sync_devices(*((phone, laptop) if is_control else (phone,)), round_count=4)
        if is_control:
            run_daily_comparison(laptop, phone)
            require("after the backup" in phone.list_texts(), "the history has not arrived")
        phone.call("contact", "delete", "Bob")
        sync_devices(phone, laptop, round_count=4)
        run_daily_comparison(laptop, phone)
        actual = {device.name: (device.list_texts(), [contact["name"] for contact in device.call("contact", "list")]) for device in (laptop, phone)}
        return {"Alice": ([], []), "phone": ([], [])}, actual


run_check(check_deletion)
