# A lying gateway could show a disputed part

**How it showed.** A client showed a certified part that all honest gateways held back.

**Found by** a model reading the code, and shown in the simulator.

**Cause.** Gateways screen the parts, and a client asked only one. No signature can show that a fact is undisputed.

**Fix.** A fact counts once b + 1 gateways show it, and at least two, of up to 2b + 1. If fewer answer, it needs all of those.

**Test.** `ShownPartsTest`.

**Cost.** Reading parts takes twice the requests and bytes, or three times if the first two differ.
