"""`fedvar summarize` with an output in a bucket behind a slow link."""

import os
import subprocess
import threading
import time
from http.server import ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from support.mock_site import SiteHandler
from support.paths import BINARY
from support.sample_data import write_dataset

# Above the default timeout of the S3 client.
UPLOAD_DURATION_S = 33


class BucketHandler(SiteHandler):
    """A bucket with one directory."""

    def do_GET(self):
        if "list-type" in self.path:
            entries = "".join(
                f"<Contents><Key>{path.removeprefix('/bucket/')}</Key><Size>{len(content)}</Size>"
                "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
                for path, content in self.server.objects.items()
                if path.startswith("/bucket/" + parse_qs(urlsplit(self.path).query)["prefix"][0])
            )
            return self.send_body(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
        content, headers = self.server.objects.get(self.path), [("ETag", '"1"'), ("Connection", "close")]
        if content is None or not self.headers["Range"]:
            return self.send_body(404 if content is None else 200, content or b"", headers)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        headers.append(("Content-Range", f"bytes {first}-{last}/{len(content)}"))
        self.send_body(206, content[first : last + 1], headers)

    do_HEAD = do_GET

    def do_PUT(self):
        self.server.objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.uploaded_paths.append(self.path)
        time.sleep(UPLOAD_DURATION_S * (len(self.server.uploaded_paths) == 1))
        self.send_body(200, b"", [("ETag", '"1"')])


def test_slow_upload_is_not_interrupted(tmp_path):
    write_dataset(tmp_path / "a.vcf", [(101, "A", "G", ".", "0/1")])
    (tmp_path / "files.tsv").write_text("a.vcf.gz\n")
    with ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler) as bucket:
        bucket.objects, bucket.uploaded_paths = {}, []
        threading.Thread(target=bucket.serve_forever, daemon=True).start()
        environment = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "PATH": os.environ["PATH"]}
        environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{bucket.server_port}"
        command = [BINARY, "summarize", "--manifest", "files.tsv", "--output", "s3://bucket/summary"]
        subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=280)
        bucket.shutdown()
    assert bucket.uploaded_paths == ["/bucket/summary/00000001.fvs", "/bucket/summary/latest"]
