# The heap levels off over thirty days, so nothing was changed for that

**Question.** With retention, a tally node's heap should level off, even if programs keep rows for ever. Nobody had measured that on the store of files.

```sh
bin/tallymark bench --seed 1 --depots 3 --rate 12000 --speed 7200 --shards 2 --analysts 300 --depots-named 60 --replace 0 --sample 200 \
  --warmup 0 --seconds 360 --watch 24 --up=--retain=3d --up=--retain-answers=3d --up=--busy-depots --up=--tally-heap=4g
```

That is 311 programs and 144,000 facts a day. Twenty programs keep rows for ever. Each of the two nodes has both shards. What is alive is from `jcmd GC.class_histogram` at one of them, in one run.

| about day | 8 | 12 | 18 | 22 | 26 | 32 | 34 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| alive, MB | 149 | 158 | 161 | 181 | 178 | 181 | 175 |
| resident and anonymous, MiB | 792 | 841 | 865 | 870 | 871 | 872 | |
| both nodes' disks, MiB | 161 | 187 | 208 | 282 | 304 | 371 | 366 |

The heap is level from day 22 on, and the number of objects from the start. The rows that are kept for ever lie in files, so only the disk goes on growing.

**What this cannot show.** It has under five million facts, so growth of a few bytes a fact would hide in the noise. And a program's own tables that grow for ever stay on the heap until the quota's last 2 GiB, and only then go to the disk.
