package gateway

func (*fakeCluster) WaitForPolicy() bool { return true }
