#!/usr/bin/env python3
"""Answers each chat message with its text, exactly once, through `vostok rpc`.

    vostok init relay.example.org --profile bot --name Echo
    python3 echobot.py --profile bot &
    vostok move other.example.net --profile bot

The arguments are passed to `vostok rpc`. The bot prints its invite link. It has no
code for moves, its own or its contacts': the method `run` follows both.
"""

import itertools
import json
import subprocess
import sys
import time
from typing import Any

ALREADY_RUNNING = 102
# invalid_argument (such as an empty text), contact_not_found and contact_blocked
UNANSWERABLE = {-32602, 107, 109}


class RpcError(Exception):
    def __init__(self, error: dict[str, Any]) -> None:
        super().__init__(error["message"])
        self.code: int = error["code"]


class Vostok:
    """A `vostok rpc` process, which ends when this one does."""

    def __init__(self, arguments: list[str]) -> None:
        self.request_ids = itertools.count(1)
        self.process = subprocess.Popen(
            ["vostok", "rpc", *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8"
        )

    def send_request(self, request_id: int | str, method: str, **params: Any) -> None:
        request = {"jsonrpc": "2.0", "id": request_id, "method": method, "params": params}
        print(json.dumps(request), file=self.process.stdin, flush=True)

    def go_online(self) -> None:
        """Starts `run`, which is answered only when it ends."""
        self.send_request("run", "run")

    def call(self, method: str, **params: Any) -> Any:
        request_id = next(self.request_ids)
        self.send_request(request_id, method, **params)
        for line in self.process.stdout or ():
            response = json.loads(line)
            error = response.get("error")
            if error and error["code"] == ALREADY_RUNNING:
                time.sleep(1)  # Another process fetches the mail. Take over when it ends.
                self.go_online()
            elif error:
                raise RpcError(error)
            elif response["id"] == request_id:
                return response["result"]
        raise EOFError("vostok rpc has exited")


def answer_message(vostok: Vostok, message: dict[str, Any]) -> None:
    # If the bot crashes before it acknowledges the event, the key prevents a second answer.
    draft = {"contact": message["contact"], "text": message["text"], "idempotency_key": message["message_id"]}
    try:
        vostok.call("queue_draft", draft=draft)
    except RpcError as error:
        if error.code not in UNANSWERABLE:
            raise


def main() -> None:
    vostok = Vostok(sys.argv[1:])
    vostok.call("enable_event_log")
    print(vostok.call("get_invite_link"), flush=True)
    vostok.go_online()
    while True:
        entries = vostok.call("wait_for_events")
        for event in (entry["event"] for entry in entries):
            if event["type"] == "message_stored" and not event["message"].keys() & {"group", "notice"}:
                answer_message(vostok, event["message"])
        vostok.call("acknowledge_events", last_id=entries[-1]["id"])


if __name__ == "__main__":
    try:
        main()
    except (RpcError, EOFError, OSError) as failure:
        sys.exit(f"echobot: {failure}")
    except KeyboardInterrupt:
        pass
