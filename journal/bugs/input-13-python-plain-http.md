# Python sent its token over plain HTTP to any host

**Found by** a tester who read `transport.py`. It checked only that a URL starts with `http://` or `https://`.

**Fix.** The constructor applies the command line's rule: `http://` only for `localhost` and loopback addresses. A program that used plain
HTTP through a proxy on another host needs an `https://` URL.

**Cost.** Such a program raises `ValueError` until its URL is changed.

**Test.** `test_python_refuses_plain_http_off_loopback`, which opens no connection.
