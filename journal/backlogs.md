# Backlogs
