import os
import subprocess

from support.paths import REPOSITORY


def test_page_compiles_against_the_openapi_document(service):
    environment = os.environ | {"FEDVAR_URL": service.url}
    subprocess.run(["npm", "run", "--silent", "check-types"], cwd=REPOSITORY / "web", env=environment, check=True)
