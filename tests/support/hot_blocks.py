"""Repeats queries until a coordinator's hot blocks answer them."""

import re

import urllib3

from support.polling import poll_condition


def count_hot_answers(federation):
    headers = {"Authorization": f"Bearer {federation.service.admin_token}"}
    metrics = urllib3.request("GET", f"{federation.service.url}/metrics", headers=headers).data.decode()
    return int(re.search(r"hot_block_answers_total (\d+)", metrics)[1])


def repeat_until_hot(federation, check_answers, probe_regions, **options):
    """Calls `check_answers` before and after a hot block answers each of `probe_regions`."""
    check_answers()
    for region in probe_regions:

        def is_hot(region=region):
            answer_count = count_hot_answers(federation)
            federation.get_result(kind="records", region=region, **options)
            return count_hot_answers(federation) > answer_count

        assert poll_condition(is_hot, 60), region
    check_answers()
