"""The code that the Python tests share."""

from support.native import install_extension

install_extension()
