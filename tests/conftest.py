import os

# The commands run PyTorch on one thread. Tests call the library directly, and with a thread per
# core in each pytest worker, OpenMP's busy waiting makes them many times slower.
os.environ["OMP_NUM_THREADS"] = "1"
