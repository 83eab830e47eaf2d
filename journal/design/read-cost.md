# The cost of a read
