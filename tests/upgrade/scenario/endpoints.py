"""The systems around the consortium: a webhook receiver, and a caller of `serve`."""

import contextlib
import json
import threading
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


@contextlib.contextmanager
def receive_webhooks():
    """Yield a URL, and a list that gets each event with its request's path as `recipient`."""
    events = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            events.append(event | {"recipient": self.path.lstrip("/")})
            self.send_response(204)
            self.end_headers()

        def log_message(self, *arguments):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", events
        server.shutdown()


class ScoreCaller:
    def __init__(self, port, token):
        self._url, self.token = f"http://127.0.0.1:{port}", token

    def send_request(self, path, body=None, token=None):
        """Return the status and the body of the reply. The status is 0 if there is none."""
        request = urllib.request.Request(
            self._url + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token or self.token}"},
        )
        try:
            with urllib.request.urlopen(request, timeout=60) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError as error:
            return 0, repr(error).encode()

    def fetch_scores(self, account_ids):
        """Return the reply for `account_ids`, with `scores` as a dictionary."""
        status, body = self.send_request("/v1/scores", {"account_ids": account_ids})
        assert status == 200, body
        reply = json.loads(body)
        return reply | {"scores": {each["account_id"]: each["score"] for each in reply["scores"]}}

    @contextlib.contextmanager
    def send_load(self, account_ids):
        """Yield a list that gets the path, status and body of each request in the background."""
        replies, is_done = [], threading.Event()

        def send_requests():
            while not is_done.is_set():
                for account_id in account_ids:
                    payment = {"src": account_id, "dst": account_ids[0], "amount": 9500}
                    for path, body in (
                        (f"/v1/accounts/{account_id}/score", None),
                        ("/v1/payments/score", payment),
                    ):
                        replies.append((path, *self.send_request(path, body)))
                        time.sleep(0.05)

        (thread := threading.Thread(target=send_requests, daemon=True)).start()
        try:
            yield replies
        finally:
            is_done.set()
            thread.join()
