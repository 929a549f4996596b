# Restoring one table
