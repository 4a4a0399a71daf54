# The fleet at 5,000, 10,000 and 30,000 peers, again

**The question for a borrowed machine.** What fills the threads of keepers and steady peers at 10,000 peers, before and after [hosts were taken off the keepers](thirty-thousand.md#ending-the-congestion)? And do 5,000, 10,000 and 30,000 peers then drain with every promise kept?
Smaller grids do not congest, and the development machine's cores are shared, while every thread of the simulator waits for the slowest.
