"""The systems and the workloads of central_peer.py."""
