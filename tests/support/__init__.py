"""The code that the Python tests share."""
