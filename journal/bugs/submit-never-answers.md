# A large submission never answered

**How it showed.** With gateways that lacked room, `submit` uploaded again and again. In a split it took 17 s. When it did give up, it could say "no peer is known". It was on the list of 0.2.0's known bugs.

**Cause.** Each upload renewed the deadline. "No peer is known" was the reason that every call began with.

**Fix.** There is one deadline. It moves only once bytes have really been moving for half of the limit, and for at most two uploads and one copy by the keepers. Stopping the clock for all carrying was tried first: on real peers, half of them full, an input of 1.2 MB was then answered after 11 to 13 s. The first reason is now that a peer did not answer in time.

**Test.** `ClientLoopsTest`.
