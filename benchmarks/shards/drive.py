import json,struct,subprocess,sys,time,os,ast,resource
TESTS={}
def run(exe,params,n=8,seed=1,asg=None,probe=False,cores='4-11',prefix=[],test=None):
    if test is None:
        names=json.loads(subprocess.run([exe,'--relaysim-list'],capture_output=True).stdout.split(b'\n')[-2]); test='media' if 'media' in names else names[0]
    spec=dict(test=test,seed=seed,parameters=params,schedule={'faults':[]} if probe else None,shard_count=n,shard_assignment=asg,is_probe=probe)
    body=json.dumps(dict(spec=spec,hang_timeout=dict(secs=60,nanos=0),capture=dict(events=None,breakpoint=None,payloads=False,checkpoints=False))).encode()
    t=time.time()
    p=subprocess.run(['taskset','-c',cores]+prefix+[exe,'--relaysim-run'],input=b'relaysim-protocol 1\n'+struct.pack('<BI',18,len(body))+body,capture_output=True,env={'PATH':os.environ['PATH']})
    r=dict(time=time.time()-t); o=p.stdout; i=o.find(b'protocol 1\n')+11
    while i+5<=len(o):
        tag,l=struct.unpack_from('<BI',o,i); b=o[i+5:i+5+l]; i+=5+l
        if tag==22: r['asg']=json.loads(b)
        if tag==23: r['profile']=json.loads(b)
        if tag==2 and (b'LOADS' in b or 'raw' in r): r['raw']=r.get('raw','')+json.loads(b)['text']
        if tag==5: r['summary']=json.loads(b[4:4+struct.unpack_from('<I',b)[0]])
    if b'LOADS' in p.stderr: r['raw']=p.stderr.decode()
    if 'summary' not in r: print(p.stderr[-500:],p.returncode)
    return r
def show(name,r):
    s=r['summary']; line=f"{name:24} {r['time']:6.2f}s {str(s['result'])[:300]} {str(s['trace_hash'])[:8]} ev={s['counters']['event_count']/1e6:.1f}M"
    if 'profile' in r:
        sh=r['profile']['shards']; c=[x['sampled_phase_ns'] for x in sh]; t=max(1,sum(map(sum,c))/len(c)); e=sum(x['event_count'] for x in sh)
        line+=' c/x/w='+'/'.join(f"{100*sum(x[i] for x in c)/t/len(c):.0f}" for i in range(3))+' busy='+','.join(f"{100*(x[0]+x[1])/t:.0f}" for x in c)+' ev%='+','.join(f"{100*x['event_count']/e:.0f}" for x in sh)
    print(line,flush=True)
FULL={'size':'full','duration_seconds':os.environ.get('D','60')}
CH={'size':'full','duration':'120s'}
CASES={p:(p,FULL) for p in 'tcp-proxy video-fanout signalling srtp-forwarder quic-chain segment-cache voice-rooms'.split()}
CASES.update(chain=('relay-chain',CH),faults=('relay-chain',{**CH,'all_faults':'true'}),dc=('relay-chain',{**CH,'datacenter_links':'true'}))
C12={'viewers':'12000','sessions':'12000','interval_ms':'480','seconds':'60'}
CASES['plain']=('scale-cases',{'seconds': '120'})
CASES['access']=('scale-cases',{'seconds': '120', 'viewers': '12000', 'sessions': '12000', 'interval_ms': '480', 'nat': 'each', 'access_link': 'bandwidth+jitter+loss'})
CASES['production']=('scale-cases',{'seconds': '120', 'viewers': '12000', 'sessions': '12000', 'interval_ms': '480', 'style': 'program', 'std': 'true', 'features': 'log_stdout+env_filter+task_span+debug_log+info_log:1000+instant+random+prometheus+metrics+dashmap', 'viewer_features': 'log_stdout+env_filter+task_span+debug_log+info_log:1000+instant+random'})
CASES['udp']=('udp-system',{'size':'full'}); CASES['tcp']=('tcp-system',{'size':'full'})
