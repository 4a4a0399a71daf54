# Long waits for work, and offers to strangers

Figures follow.
