# Touches the virtual machine's memory once, so that its host has backed it. An experiment.
s=$SECONDS
for i in $(seq 32); do dd if=/dev/zero of=/mnt/lab/z$i bs=1M count=3500 status=none & done; wait
rm /mnt/lab/z*; echo "touched in $((SECONDS - s)) s"
