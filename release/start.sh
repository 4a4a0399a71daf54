#!/bin/sh
# Opens this machine's page in a browser. The first time, that page asks for your invitation.
exec "$(dirname "$0")/bin/quarry" open
