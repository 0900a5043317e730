# Ten thousand banks in three sites

## The question

On one machine, the replicas skip admission, and no link limits a round. Only separate machines can show:

1. How close does a round come to the bound of a 1 Gbit/s link, with 30 to 80 ms between the sites? A window of 4 MiB
   per round trip would carry only half of that link.
2. What does the loss of a site add, with its replica and a third of the banks, at the peak of the uploads?
3. Do 400 banks still commit without elections at 50 Mbit/s?

The smallest set-up has one replica of 8 cores and one machine of 8 cores for the banks in each site.
