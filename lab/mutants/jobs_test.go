package mutants

func init() {
	table = append(table, []mutant{
		{"L3", "a job runs on under a lock-delay that the cell was not told of", command("TestLockDelayKeepsOthersOutWhileTheJobRunsOn"),
			edit("L3-recordDelay", "c, delay)", "c, 0)")},
		{"L3", "a job's deadline follows the grace period", command("TestDeadlineFollowsTheLockDelayAndNotTheGracePeriod"),
			edit("L3-followDelay", "delay,", "c.SessionGrace(),")},
		{"L3", "a process that has left the cgroup is taken for frozen", command("TestProcessThatLeavesTheCgroupIsKilled"),
			never("L3-escaped")},
		{"L3", "the holder adopts orphans that are not the job's", command("TestBystanderIsSpared"),
			always("L3-bystanders")},
	}...)
}
