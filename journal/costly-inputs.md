# The search for costly inputs
