"""The package's tests. Run them from the folder above: python3 -m unittest.

Those that need a cell start one, and are skipped unless BASTION_PROGRAM names the bastion program.
"""

import logging

logging.getLogger("bastion").setLevel(logging.ERROR)  # the tests put sessions in jeopardy on purpose
